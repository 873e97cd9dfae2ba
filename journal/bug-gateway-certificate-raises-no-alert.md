# A gateway's expiring certificate raised no alert

**Found by.** A model tester who followed the user documents.

**Symptom.** `status` said `degraded`, but no process exported the finding.

**Cause.** Only the command line diagnosed it.

**Fix.** The broker does, once for each gateway id. It subtracts the report's age, because an expired certificate ends the reports.

**Cost.** `status` shows the finding only through a broker of this release.

**Tests.** `expiring_certificate_of_a_gateway_is_in_the_alerted_metric` in `end-to-end`, and `certificate_expires_although_that_ends_the_reports` in `broker`.
