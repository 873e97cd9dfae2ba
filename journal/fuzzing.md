# Fuzzing

## Problem

A panic ends a process that holds thousands of timelines, and so does a batch that the log store refuses. The simulation
runs only well-behaved clients, and the property tests of the decoders change only a few bytes of a valid value.

## Method

libFuzzer ran two processes per target for 60 s on a busy machine, with overflow checks and debug assertions and without
a sanitizer. The coverage flags were passed to `rustc` directly; the `cargo fuzz` command in `fuzz/Cargo.toml` was not
run. Each target starts behind the checksum, or seals the fuzzed body with a valid one.

| Target | Input | Inputs run | Findings |
|---|---|---|---|
| `wire_batches` | Log and broker messages; round trip and size bound | 4,571,000 | 0 |
| `broker` | Three clients and a router, with damaged messages both ways | 404,000 | 0 |
| `log_node` | Requests from every role, peer replies, reports, completions, restarts and damaged metadata | 995,000 in 6 min | 1 |
| `log_node`, after the fix | The same | 2,009,000 in 7 min | 0 |
| `page_records` | A record between arbitrary bytes, in any chunk size | 559,000 | 0 |
| `catalog` | Two batches, then snapshots and placement | 4,457,000 | 0 |
| Checkpoints | Blocks, run indexes, manifests and tail objects | 6,574,000 | 0 |
| Log files | Manifests, and frames applied to an index | 2,324,000 | 0 |

The last two call private decoders, so they are not in `fuzz/`.

## Finding

A peer's `Fetched` reply moved a replica to just below LSN 2^64 and supplied bytes there. LSN addition saturates, so the
replica queued an append that the log store refuses, which would have ended the node. Writers were already limited to
2^63. The replica now refuses such bytes. The first minute did not find this; it took about 900,000 inputs.

## In CI

`crates/core/tests/inputs` runs the `log_node` and `broker` drivers on 2,000 seeded inputs each, and on the minimized
finding. The other decoders have seeded property tests beside them. Three deliberate defects each failed the `log_node`
test: an omitted truncation (input 890), an overlap that is appended twice (4) and an append behind a gap (4).

The `log_node` driver never changes the catalog, and it only starts a node on damaged metadata without running it.
