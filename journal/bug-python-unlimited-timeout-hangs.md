# With `timeout=math.inf`, Python's calls hung

**Found by.** A model tester of the clients.

**Symptom.** No call returned on a healthy cluster. In Node, a very large timeout ended the process.

**Cause.** gRPC takes a very distant deadline for a past one, and that error was retried without end.

**Fix.** Each attempt gets at most a day.

**Cost.** None.

**Test.** `test_retry_uses_a_new_connection_to_the_same_address[inf]`, and its counterpart in Node.
