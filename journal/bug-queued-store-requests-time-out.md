# Store requests time out while they wait for a connection (open)

- **Found by** a model tester of the [limit on parallel requests](bug-uploads-exhaust-descriptors.md), whose regression it is.
- **Symptom.** With 1,024 descriptors and 2 s per segment request, nodes reported a failing store. A burst's uploads took about 30 s, against 10 s on 0.4.0.
- **Cause.** A request's timeout includes its wait for a permit.
- **No fix was tried,** for lack of time. The limit is kept, because nodes exited without it.
- **Test.** None.
