# A consumer's certificate with a page server's id reports as that server (open)

**Found by.** An audit of a tenant's requests.

**Symptom.** The broker accepts its reports as the page server's, and its session displaces that server's. `certs create` refuses such an id, but another authority can issue it.

**Cause.** Consumers and page servers share one role and one space of ids in reports and sessions.

**Why it is open.** A broker has no catalog. It could refuse the ids in its roster, but has none after its start, and refusing every consumer until then would make them depend on the health reports. A fix needs a role of its own for consumers in reports and log sessions, which nodes of 0.6.0 would not understand. It was not built.

**Test.** `known_issue_consumer_with_the_id_of_a_page_server_reports_as_it`
