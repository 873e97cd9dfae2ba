# A consumer's certificate with a page server's id reports as that server (partly open)

**Found by.** An audit of a tenant's requests.

**Symptom.** The broker accepts its reports as the page server's, and its session displaces that server's. `certs create` refuses such an id, but another authority can issue it.

**Cause.** Consumers and page servers share one role and one space of ids in reports and sessions.

**Fix.** A log node refuses such a session by its catalog. A broker refuses it by its roster, at the opening, at each later message, and for `Publish`.

**Cost.** A lookup in the roster for each message of an external consumer.

**What remains.** A broker has no roster until a node's second health report after its start. Refusing every consumer until then would delay all of them after each restart, for a certificate that only another authority issues.

**Tests.** `consumer_with_the_id_of_a_page_server_opens_no_session` and `known_issue_consumer_with_the_id_of_a_page_server_reports_as_it_before_the_roster`.
