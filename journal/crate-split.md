# One crate for each role

## Problem

`core` had 55,785 lines and six roles. Every crate imported it, so an edit to a replica rebuilt all 13. The binary linked the test
harness, with an S3 server and a preloaded fault library, and the package `cli` had four times as many lines of tests as of source.

## Result

| Crate | Lines at the split |
|---|---|
| `core` | 5,562 |
| `catalog` | 9,611 |
| `health` | 2,645 |
| `client-core` | 7,262 |
| `broker-core` | 4,609 |
| `page-core` | 7,376 |
| `log-node-core` | 18,802 |
| `local-cluster`, from the harness | 1,181 |

An edit to a replica now rebuilds `log-node-core`, `log-node` and the binary, and the three packages of `testing/`. Without the feature
`harness`, `cargo tree -e normal` lists 282 packages for the binary instead of 315. Rebuild times were not measured, because the machine was never idle.

A script made the change: 806 files, 2,746 lines added and 2,213 deleted. It renamed no identifier. Ten imports pointed the wrong way,
and most needed only a definition moved down into `core`, which its former home re-exports. `remote-store` stores two types of the log node, so
those functions became generic over serde. That loses a type check between their writer and their reader.

## Options

Those marked "argued" were not built.

| Question | Option | Verdict |
|---|---|---|
| The five test commands | A second binary for users | Argued: it changes the README's first command and every scenario command. |
| | A default feature | Chosen. CI checks that a build without it has no package of `testing/`. |
| The binary of the end-to-end tests | Leave the tests in `cli` | Argued: the simplest, but the product's package keeps 19,000 lines of tests and five archives. |
| | Look for `target/debug/walbroker` | Argued: Cargo does not rebuild another package's binary, so a test could run stale code. |
| | A three-line binary that calls the library of `cli` | Chosen. `default-run` keeps `cargo run` unambiguous. It needs another name, and `cargo build` of the whole workspace links both. |
| Paths such as `walbroker_core::catalog` | Keep `core` as a facade over the seven crates | Argued: whatever imports the facade rebuilds on every edit again. |
| | Change them | Chosen. `walbroker-client` re-exports the types of its signatures, so the Rust guide's code is unchanged. The changelog maps the rest. |

## What went wrong

- `cargo check --workspace --all-targets` passed while two doctests, two rustdoc links, `fuzz/` and `cargo package` were broken. CI now covers each.
- Two tests copied the binary and then ran it by its old name.
- `run_parallel` looked like a function of the test commands, but `postgres` uses it too. Only the build without default features showed that.
