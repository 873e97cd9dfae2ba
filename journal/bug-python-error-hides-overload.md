# At a retention limit, `append` raised "Deadline Exceeded" instead of the cause

**Found by.** A model tester of the clients.

**Symptom.** The gateway answered each attempt with `overloaded` after 5 s, but the error named no cause. Node had the same mistake.

**Cause.** The deadline cut the last attempt short, and that attempt's error was raised.

**Fix.** At the deadline, the clients raise the last failure that a gateway has sent.

**Cost.** None.

**Test.** `test_timeout_raises_the_last_answer`, and its counterpart in Node.
