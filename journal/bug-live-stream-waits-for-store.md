# A hung store stopped live streams

**Found by.** A model tester of the clients.

**Symptom.** While a consumer replayed 120 trimmed timelines from a hung store, its live timeline waited up to 19.7 s. After the
fix: 12 ms.

**Cause.** Store reads reserved all of the session's credit that messages above 64 KiB may use. Small store reads could take the
rest too.

**Fix.** Store reads of any size leave half of the window. Large local messages may use up to 4 MiB of that half while store reads
hold as much.

**Cost.** Beside store reads, 12 MiB instead of 8 can precede a small live message on its session.

**Test.** `log_node::tests::hung_store::local_stream_passes_hung_streams_of_its_session`.
