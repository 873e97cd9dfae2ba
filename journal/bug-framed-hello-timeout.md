# A framed session without hello ended with no status

**Found by.** A model tester of request histories.

**Symptom.** After 10 s the node closed the connection, without the documented `DEADLINE_EXCEEDED`.

**Cause.** The timeout dropped the whole task, including the code that writes a refusal.

**Fix.** The deadline applies to the handshake and to the read. An expired read is refused like an invalid hello.

**Cost.** A client that does not read holds the task for up to 1 s more.

**Test.** `session_without_a_complete_hello_ends_with_deadline_exceeded`.
