# `timeline repair` ignored a silent page server

- **Found by:** a model tester of the page servers.
- **Symptom:** A paused server returned after the repair, and served bytes that the log did not contain.
- **Cause:** One answer from any server sufficed, and a timeout meant that no server was ahead.
- **Fix:** The command asks every page server that is not removed, and refuses unless each reports its position or does not serve
  the shard.
- **Cost:** A dead page server must be started or removed first.
- **Test:** `repair_is_refused_beside_a_silent_page_server_or_a_later_segment`.
