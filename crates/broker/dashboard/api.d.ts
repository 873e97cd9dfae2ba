/** The JSON form of the query responses in broker.proto, as far as the page uses them. */

export type Metric = "retained" | "upload_lag" | "delivery_lag";

/** A value above 2^53 is parsed as a bigint, so that it is shown exactly. */
export type Uint64 = number | bigint;

export interface FleetNode {
  reporter: { node: number; role: number; rack: string };
  load: {
    timeline_count: number;
    stream_count: number;
    unverified_count: number;
    alarm_count: number;
    disk_used_bytes: Uint64;
    disk_budget_bytes: Uint64;
  } | null;
  is_stale: boolean;
}

export interface Fleet {
  cluster: string;
  nodes: FleetNode[];
  timeline_count: number;
  uptime_ms: number;
  is_rebuilding: boolean;
  counters: { update_count: number };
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
    term: Uint64;
    lease_epoch: Uint64;
    lease_holder: number | null;
    is_verified: boolean;
  };
}

export interface Timeline {
  timeline: string;
  reports: Report[];
  retained_bytes: Uint64;
  upload_lag_bytes: Uint64;
  delivery_lag_bytes: Uint64;
  is_incomplete: boolean;
  is_stale: boolean;
}

export interface Rankings extends Record<Metric, { total_bytes: Uint64; timelines: Timeline[] }> {
  incomplete_count: number;
  stale_count: number;
}
