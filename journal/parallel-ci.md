# Parallel CI

## Problem

`.ci/run` had ten serial steps, no recorded duration and no quick check. Most tests wait for real timeouts, so cores were idle. Yet two test
processes could not run side by side: each allowed itself a cluster for every two cores.

## Options

Those marked "argued" were not built.

| Question | Option | Verdict |
|---|---|---|
| Limit on clusters | `cargo-nextest` groups | Argued: it would also overlap the test binaries. But CI must run the README's `cargo test --workspace`, so every test would run twice, and a group's limit ends at its own invocation. |
| | A fixed share for each step | Argued: a finished step's share stays unused. |
| | One locked file for each permit | Chosen. The kernel releases a dead process's permits. Waiters queue on another file, or the releasing process would take each permit back. |
| Steps that compile | The shared target directory | Argued: Cargo's lock would block every `cargo test` that starts meanwhile. |
| | Another directory, at the lowest priority | Chosen. It checks the dependencies a second time. |
| End-to-end targets | One for each module | Argued: each is a link of over 100 MB with line tables, and `cargo test` waits for each target's slowest test in turn. |
| | Roots for the large areas, over the same files | Chosen. No file moved, and no test changed its name. |
| Debug information | Line tables | The binary had 194 MB, and a target directory with all tests 11 GB, including some stale files. |
| | None | Chosen: 66 MB and 4.9 GB. A backtrace loses its line numbers, and a panic keeps its own. |

On up to four cores the steps still run one by one, because unit tests would starve the clusters. That was not measured.

## Measurements

All are single runs on 32 cores that other builds and tests were using. They are upper bounds: there is no run on an idle machine yet.

| Step of the whole run, at a load average of 41 to 310 (median 142) | Seconds |
|---|---|
| `check_style` | 57 |
| `build_tests`, with the dependencies already built | 277 |
| `test_workspace` | 783 |
| `test_postgres` | 322 |
| `test_minio` | 193 |
| `check_builds`, up to a failure | 156 |
| `test_scenarios` | 155 |
| Four small steps | 146 |
| Sum of the steps | 2,089 |
| Whole run | 1,117 |

`test_workspace` is the critical path, and its figure is too low: the executables of the simulation and the models were deleted during the run to free
disk space. Separately, they took 31 s and 210 s. If the whole run exceeds 15 minutes on an idle machine, start there: `cargo test` runs its binaries one by one, and
`broker_service`, `call_memory`, `log-store` and `page-core` each took 40 to 56 s.

`.ci/run quick` took 247 s at a load of about 65, and 380 s at about 110. Its tests took 94 s and 85 s, and the rest was a build of every
test target. It now builds only the targets that it runs. That form took 412 s at a load of about 90, of which 289 s were lints and a rebuild of
the workspace, so its gain is not shown. `check_builds` alone took 247 s at that load.

## What failed

Nine of the 31 ignored scenarios failed in the whole run, with late commits, late deliveries, overflowing writers and missed bounds.
The permits cannot see the work of other target directories. To test starvation as the cause, the nine ran once
more, on a later commit, three at a time at a load of about 80, and all passed. That fits starvation, but does not prove that the steps leave enough slack on an idle machine.
