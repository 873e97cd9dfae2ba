# Tagged formats behind a gate

## Problem

Batches and replica metadata were `postcard` structs, which are positional. `TimelineSpec` is embedded in both, so it could gain no field. Each
release had appended a section instead, six in all, and a reader ignored the sections that it did not know. A committer of the previous release
therefore dropped new fields from its snapshots: `change_order.rs` exists partly to repair what 0.4.0 dropped. Metadata was decoded with
eight zero bytes of padding, of which seven were used. Holds and hibernation both need new fields.

## Encoding

Two million timelines with random ids, 90 log nodes, 720 shards and a million tenants, in a release build on one core of an AMD EPYC. Other work kept
the machine at a load of about 70 on 32 cores. Each time is the minimum / median / maximum of five alternating rounds, in ns for each timeline, without the checksum.
`cargo bench -p walbroker-catalog --bench formats` repeats the first and the last row. The other two were a separate program.

| Option | Bytes | Encode | Decode |
|---|---|---|---|
| `postcard` (level 1) | 32.8 | 49 / 107 / 125 | 78 / 138 / 162 |
| A message for each timeline, derived by `prost`, with the conversions | 37.8 | 166 / 312 / 399 | 170 / 336 / 351 |
| A message for each timeline, written directly | 39.9 | 42 / 70 / 110 | 206 / 276 / 327 |
| **Columns in chunks of 4,096 (level 2)** | **27.9** | **25 / 35 / 65** | **59 / 80 / 100** |

At 20 million timelines, that is 558 MB and 1.6 s to decode on one core. The id is 16 of the 28 bytes. Delta coding would save about 3 of them
(argued), but plain sorted ids can be searched in place. A chunk decodes without its neighbours, so a later snapshot can store ranges of ids as
separate objects and rewrite only those that have changed.

The plan was one record for each timeline that includes its link and change version. Few timelines have either, so they stayed in sparse maps, and
the dense part has no optional value. What made a map expensive was its own section and five edits. It is now one line.

Replica metadata has one record for each replica, so it pays for its tags. A replica with 700 MB of log and one term, in the same runs:

| Metadata | Bytes | Encode | Decode |
|---|---|---|---|
| Level 1 | 97 | 203 / 299 / 563 | 232 / 322 / 365 |
| Level 2 | 113 | 248 / 281 / 467 | 467 / 512 / 567 |

With 667,000 replicas, a start decodes for 0.13 s longer and the manifest grows by 11 MB. An append writes no metadata.

### Why not `prost`'s generated code

It skips unknown tags, which is the fault that this work removes. Comparing `encoded_len` with the input would detect them (argued), but would not
name the tag, and each of about 20 types would need a mirror struct and two conversions. `core::tagged` instead assigns tags to the project's own
structs, on `prost`'s varint and key functions. A test compares its bytes with those of generated code. A forgotten field or a repeated tag does not compile.

## The gate

One number covers the catalog and the metadata, and is the version in each record's header. A release refuses a higher one before it reads any field, so
0.5.0 needed no change. Unknown tags are the second defence, against a release that forgets to define a level.

| How the command learns that a node supports the level | Verdict |
|---|---|
| Each node records its level when it registers | Argued: a warm restart commits nothing, and must work without the store. The record would stay after a rollback. |
| Reports through the broker | Argued: soft state, in which a missing node is unknown anyway. |
| Each node first locks the old release out of its disk | Argued: page servers have no disk, and an abandoned upgrade could no longer be rolled back. |
| **Ask each node, and commit the list of generations** | Built. The commit fails if a node has registered or rebooted since. |

A warm rollback between the question and the commit stays possible. That node cannot decode the raising batch, so it keeps its catalog, as if it were cut
off from the store and the relay. It cannot extend the chain, because the next version exists. One thing was left: it could send proposals to an
upgraded committer, and a `--store` command of 0.5.0 could likewise have its change applied and then fail. Committers now refuse a caller that follows the chain
at a lower level. The command asks all nodes again after the commit, and names such a node.

`Change` travels as JSON, and `serde` ignored unknown fields there too. They are now refused.

A bucket's recovery takes the higher level, because the disks already have it. Applying a batch also takes the maximum: a recovery can join the chain to a
batch that a running process stored beyond the backup's end.

## The upgrade test

The first run failed before any load: a 0.5.0 writer process parsed the whole scenario from the manifest, although a reduced one was stored for it, and
refused the new kind of change. Writers now read only the reduced text. The second run failed on a miscount in the scenario's own `faults_injected`.
