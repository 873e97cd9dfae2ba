# A full pipe as `event_log` stopped a log node

**Found by.** A model tester of the broker part.

**Symptom.** With a paused reader on two nodes, no append committed.

**Cause.** The event loop wrote with a blocking call.

**Fix.** The file is non-blocking. Up to 4 MiB wait for the reader, and then whole events are dropped with an error in the log. A regular
file on a hung file system still blocks, like the data directory. A writer thread was rejected on paper, because the checker needs each
event in the file before its effect.

**Cost.** Events can be dropped.

**Test.** `full_pipe_drops_whole_events_and_blocks_nothing` in `service`.
