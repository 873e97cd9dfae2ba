# `certs revoke` did not wait for a gateway whose earlier key it revoked

**Found by.** A model tester, who checked the fixes of health and revocation.

**Symptom.** One command revoked the replaced keys of a gateway and of a writer, and succeeded. The gateway, which ran with its new key, then acknowledged 320 appends
with the writer's old key. With the Helm chart, all gateways share one id, so none was awaited.

**Cause.** The command skipped every gateway whose identity was among the certificates, because a gateway with a revoked key cannot report.

**Fix.** It skips such a gateway only once it is silent, and warns of it.

**Cost.** Revoking the current key of a running gateway takes 5 s longer, and needs a `--timeout` above that.

**Test.** `revocation_of_a_gateways_key_waits_for_those_that_still_report`.
