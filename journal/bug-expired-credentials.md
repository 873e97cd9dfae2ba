# Catalog changes stop while only one node reaches the store

- **Found by** a model tester, from a public report on expired tokens. Release 0.3.0 passed.
- **Symptom.** With the credentials of two of three nodes expired, `timeline create --nodes` fails. Segments reached the store within 5 s, but
  `uploaded_lsn` did not advance.
- **Cause.** A batch or a segment needs a second node that finds it in its own store.
- **Not fixed.** In one run the third node's store name leads to the bucket, and in another to a copy that was made a moment earlier. The
  other nodes get `ExpiredToken` in both, so every process sees the same. An acknowledgement in the first run is therefore one in the
  second, where it is lost. 0.3.0 passed because it had that loss. `status` names the store's error. Since the store's identity, the second run needs an exact copy.
  That sufficed for uploads, whose bytes each replica still compares, but nothing would repair a batch that only the copy has.
- **Test.** `known_issue_catalog_changes_fail_while_only_one_node_reaches_the_store`,
  `upload_of_the_only_node_with_the_store_counts_once_a_second_one_reaches_it`. Since 0.7.0 an upload needs the second node again, because a lone node on an exact copy lost bytes.
