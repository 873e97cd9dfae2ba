# A consumer's certificate with a page server's id reports as that server

**Found by.** An audit of a tenant's requests.

**Symptom.** The broker accepts its reports as the page server's, and its session displaces that server's. `certs create` refuses such an id, but another authority can issue it.

**Cause.** Consumers and page servers share one role and one space of ids in reports and sessions.

**Fix.** A log node refuses such a session by its catalog. A broker refuses it by its roster, at the opening, at each later message, and for `Publish`.

**Cost.** A lookup in the roster for each message of an external consumer.

**Before the roster.** A broker has no roster until a node's second health report after its start, and at first accepted every consumer until then. It now holds a consumer's call for up to 2 s, and then answers `UNAVAILABLE`.
I had expected that to delay all consumers after each restart. But their reports are for log nodes, which send the roster within a report interval of reaching the broker.

**Tests.** `consumer_with_the_id_of_a_page_server_opens_no_session` and `consumer_with_the_id_of_a_page_server_never_reports_as_it`.
