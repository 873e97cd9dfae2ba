# Two errors did not name TLS as their cause

**Found by.** A model tester who followed the manual as a user.

**Symptom.** A command without `--tls-directory` at a TLS node printed only "frame with invalid size". A new node with another authority's certificate, or without TLS, repeated that no log node had found its object, and advised `--replace-generation`.

**Cause.** Only the gateway's client had a hint for a plaintext connection that the server ends. The store's cross-check discarded the errors of its calls.

**Fix.** The catalog's calls add the same hint. A starting node's warning has the last errors of three log nodes that it has asked, and its remedy begins with `tls_directory`.

**Cost.** In a fleet without TLS, the hint also follows the error of a connection that broke for another reason.

**Tests.** `client_without_tls_is_told_to_set_its_directory` and `starting_node_names_the_tls_errors_of_its_peers`.
