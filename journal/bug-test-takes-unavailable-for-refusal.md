# A test took `unavailable` for a refusal

**Found by.** A model developer, in a run of the gateway's tests.

**Symptom.** `tenant_changes_no_acknowledged_byte_through_log_nodes_or_gateways` failed in 6 of 240 runs, with "expected one success for two contents". One append had `content_mismatch`, and the other `unavailable`.

**Cause.** The test was wrong. Two gateways that append at once interrupt each other's elections, and one gives up with `unavailable` although its bytes can have committed. gateway.md says to repeat such an append.

**Fix.** Both appends repeat until they are acknowledged or refused. Exactly one must still succeed, and `unavailable` no longer counts as the other's refusal. It then passed 160 of 160 runs.
