# `GetPage` denies a timeline that was just created

- **Found by** a model tester of clients and page servers. 0.4.0 has it too.
- **Symptom.** 56 of 200 gRPC reads directly after a creation got `NOT_FOUND`. `PageReader` hid it by retrying.
- **Cause.** The server requested a catalog refresh, and answered without waiting for it.
- **Fix.** It looks an unknown timeline up within the read's deadline. It treats another tenant's or a deleted one alike, which would otherwise be recognizable.
- **Cost.** A read of an absent id takes a store request, and gets `UNAVAILABLE` or a timeout during a store outage.
- **Test.** `first_grpc_read_finds_a_timeline_that_the_server_has_not_heard_of`, and `timeline_of_another_tenant_is_indistinguishable_from_an_unknown_one`, which uses TLS with and without the store.
