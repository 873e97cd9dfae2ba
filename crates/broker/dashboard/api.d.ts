/** The JSON form of the query responses in broker.proto and of `walbroker-health`, as far as the page uses them. */

export type LagMetric = "retained" | "upload_lag" | "delivery_lag";
export type Metric = LagMetric | "write_rate";

/** A value above 2^53 is parsed as a bigint, so that it is shown exactly. */
export type Uint64 = number | bigint;

export type HealthState = "ok" | "unknown" | "degraded" | "critical";

export interface Finding {
  state: HealthState;
  cause: string;
  node: number | null;
  summary: string;
  detail: string;
  remedy: string;
}

export interface Diagnosis {
  state: HealthState;
  findings: Finding[];
}

export interface NodeHealth extends Diagnosis {
  id: number;
  role: "log_node" | "page_server";
  rack: string;
  load: {
    timeline_count: number;
    stream_count: number;
    disk_used_bytes: Uint64;
    disk_budget_bytes: Uint64;
  } | null;
}

export interface FleetHealth extends Diagnosis {
  timeline_count: number | null;
  problem_timelines: string[];
  nodes: NodeHealth[];
}

export interface TimelineHealth extends Diagnosis {
  replicas: { node: number; state: HealthState; cause: string | null }[];
  term: Uint64 | null;
  is_sealed: boolean;
  is_idle: boolean;
  trim_lsn: Uint64 | null;
  upload_lease: { epoch: Uint64; holder: number | null } | null;
  stream_epoch: { claim: Uint64; counter: Uint64 } | null;
  stream_source: number | null;
  blockers: Record<"commits" | "trimming" | "upload" | "streaming", string>;
}

export interface Fleet {
  cluster: string;
  timeline_count: number;
  uptime_ms: number;
  is_rebuilding: boolean;
  counters: { update_count: number };
  health: FleetHealth;
}

export interface Report {
  node: number;
  role: number;
  is_stale: boolean;
  progress: {
    flush_lsn: Uint64;
    commit_lsn: Uint64;
    uploaded_lsn: Uint64;
    page_durable_lsn: Uint64;
    start_lsn: Uint64;
  };
}

export interface Metrics extends Record<`${LagMetric}_bytes`, Uint64> {
  write_bytes_per_second: Uint64 | null;
}

export interface Timeline extends Metrics {
  timeline: string;
  tenant: number | null;
  reports: Report[];
}

export interface Tenant extends Metrics {
  tenant: number;
  timeline_count: number;
}

export interface Ranking {
  total_bytes: Uint64;
  timelines: Timeline[];
  tenants: Tenant[];
}

export interface Rankings extends Record<LagMetric, Ranking> {
  /** Absent for the first 2 s. */
  write_rate: Ranking | null;
  timeline_count: number;
  incomplete_count: number;
  has_all_log_nodes: boolean;
  health: Record<string, Diagnosis>;
}
