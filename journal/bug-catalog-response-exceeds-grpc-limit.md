# A default gRPC client could not receive a large catalog

**Found by** a model tester, from gRPC's documented limit of 4 MiB on a received message.

**Symptom.** The first `CatalogUpdate` takes 54 bytes a timeline, so a Python client got `RESOURCE_EXHAUSTED` from about 77,700 timelines on. The response to
a creation of that many had the same size, so its caller got an error for a committed change.

| Option | Verdict |
|---|---|
| Document a higher limit | Every new client would still fail first, and only once its fleet has grown. |
| Split on request, like the stored format | The same. |
| Always split | A client of 0.5.0 takes the first message for the whole catalog. |
| **Split only above 4 MiB** | Chosen. It changes nothing for a client that worked with default settings. |

The parts have 1,000 timelines, because a stream keeps a buffer of its largest message. Only the last one answers the request, so a client that waits for
`answered_sequence` and applies each message needs no change. One that had raised its limit and reads a single message must read on.

**Test.** `client_with_the_default_size_limit_receives_a_large_creation_and_listing`.
