# A replaced consumer's `Read` continued

**Found by.** A model tester of the catalog.

**Symptom.** After `set-consumer`, an open call delivered its remaining 199 MiB.

**Cause.** `Read` authorized its caller once, and only `Subscribe` did so for each response.

**Fix.** Both call `reauthorize_consumer` before each response.

**Cost.** One lookup in the gateway's catalog for each chunk of a consumer.

**Test.** `open_read_of_a_replaced_consumer_ends`
