# A delayed gRPC call without `base_version` replaces a later policy

**Found by.** The developer of [the fix for late catalog changes](bug-late-policy-replaces-later-policy.md), as its remainder.

**Symptom.** A copy of `SetRetentionPolicy` that arrives after a later, acknowledged policy replaces it, so log can expire.

**Cause.** The gateway cannot tell such a copy from a new call.

**Fix.** `SetRetentionPolicy` requires the field, except for a dry run. The other three calls with that field delete no log, and keep it optional.

**Cost.** A gRPC program or a Rust `GatewayClient` of 0.6.0 can no longer set a policy. Its error names the field and the two calls to make.

**Rejected.** Requiring it only if the scope has a policy. The later change can be the policy's removal.

**Test.** `delayed_call_replaces_no_later_policy`.
