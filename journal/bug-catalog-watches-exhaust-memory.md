# Idle catalog watches kept their listings

**Found by.** A model tester of the broker part.

**Symptom.** 400 idle watches of 20,000 timelines took 435 MiB of a log node.

**Cause.** `tonic` keeps a stream's encoding buffer at the size of its largest message.

**Fix.** `create_stream_response` encodes each update into its own buffer. The watch's reservation now lasts until a large update is written.
The same watches take 6 to 30 MiB.

**Cost.** A client that does not read its listing delays its tenant's other listings until its connection is closed, after 2 s.

**Test.** `idle_catalog_watches_do_not_keep_their_listings`.
