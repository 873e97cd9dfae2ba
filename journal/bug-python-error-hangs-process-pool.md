# A `GatewayError` in a worker hung `multiprocessing.Pool`

**Found by.** A model tester of the clients.

**Symptom.** The pool's result thread died with a `TypeError`.

**Cause.** The exception's `args` did not match its constructor, so it could not be unpickled.

**Fix.** `args` holds the constructor's arguments, and `__str__` gives the same text as before.

**Cost.** `args[0]` is now the reason.

**Test.** `test_error_crosses_a_process_boundary` in `clients/python`.
