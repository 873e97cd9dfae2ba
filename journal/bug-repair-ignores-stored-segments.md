# `timeline repair` resumed below stored segments

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It resumed at LSN 1000, although the store had acknowledged bytes up to LSN 262144.
- **Cause:** It took `uploaded_lsn` from the replicas, and those that knew it were the lost ones.
- **Fix:** It lists the timeline's segments, confirms the absence of the next one, and reads the shard's checkpoint.
- **Cost:** The command needs `--store`, also with `--nodes`.
- **Test:** `repair_is_refused_beside_a_silent_page_server_or_a_later_segment`.
