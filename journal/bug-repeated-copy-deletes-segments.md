# The manual's remedy for a refused bucket copy deleted segments

- **Found by** a model tester of the operator's tools. The manual of 0.4.0 has it too.
- **Symptom.** One of six log nodes exited after the second copy of a bucket move, and refused the new bucket. The others uploaded and trimmed there.
  The manual said to repeat the copy, which makes the new bucket equal to the old one, and so deleted the only copy of those segments.
- **Cause.** The remedy assumed that every node refuses.
- **Fix.** The manual permits the repetition only before any node has run on the new bucket. Afterwards it adds the missing objects and recovers that bucket.
  No node can keep another program from deleting objects, so there is no change to the code.
- **Cost.** A second full stop.
- **Test.** `recovery_completes_a_bucket_move_whose_copy_one_node_refuses` runs the new remedy. No test can fail for the old text.
