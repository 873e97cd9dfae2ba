# A delayed gRPC call without `base_version` replaces a later policy

**Found by.** The developer of [the fix for late catalog changes](bug-late-policy-replaces-later-policy.md), as its remainder.

**Symptom.** A copy of `SetRetentionPolicy` that arrives after a later, acknowledged policy replaces it, so log can expire.

**Cause.** The gateway cannot tell such a copy from a new call.

**Open.** Requiring the field would break every gRPC program that was written for 0.6.0.

**Test.** `known_issue_delayed_call_without_a_base_version_replaces_a_later_policy`. It fails if the call names a version.
