# After a repair, past pages showed discarded records

**Found by** a model tester of the operator's tools.

**Symptom.** A read of a past page stored a layer from log that only the disks had. They were lost, the page server restarted, and `timeline repair` gave that log up. Past pages and new branches then had
the discarded records instead of the new ones, permanently.

**Cause.** The repair refuses an end below any copy of the log, but did not count layers. A layer's key is taken to fix its content.

**Fix.** It counts them, like a checkpoint.

**Cost.** Such a timeline cannot be repaired, as after a later checkpoint. Two listings for each timeline with pages.

**Rejected.** Deleting the layers, which a backup would bring back. Storing only layers of uploaded log, which fails reads of past pages while uploads are late.

**Test.** `repair_is_refused_below_a_stored_layer_of_past_pages`.
