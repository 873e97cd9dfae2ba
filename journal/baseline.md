# Baseline

Commit `a462095` ("Test the main job, bad input and the commands end to end") is the first that is shown to do the whole
job. Later versions are measured against it. It already has `walbroker scenario run` and `walbroker bench broker`.

## Evidence at that commit

```sh
cargo test --workspace --test end_to_end -- main_job
```

The test passed on the directory store and on MinIO (2025-01-20). It runs 6 log nodes, 2 page servers and 1,000
timelines with 16 MiB segments, and writes 204 MB of incompressible page records with a Zipf skew. A page server, the
busiest timeline's uploader and the broker are each killed and restarted under load. The test then compares every log
byte, every written page and every stored segment with a model.

Of 612 MB written to the three replicas, 383 MB were still allocated when the test's disk condition was first met. That
includes the incomplete segments, and is not the final size.

The debug build took 11 s on a 32-core machine that other work was loading, so that time is not a benchmark.

## What came before

`f2dffc7` is the first commit with all three node commands. One record went all the way there in a manual run, but
nothing had been killed yet.
