# The client library did not compile on its own

**Found by.** A model developer who built it without the rest of the workspace.

**Symptom.** `cargo check --package walbroker-client` failed with two unresolved imports in `walbroker-proto`.

**Cause.** Shared modules imported modules of the `server` feature. Every CI step built the workspace, which enables that feature.

**Fix.** The hello timeout moved to the shared module, and `admit_response` requires the feature.

**Test.** The CI step `check_packages` now checks the client alone, which costs one more check of its dependencies.
