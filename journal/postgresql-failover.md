# Failing over PostgreSQL without losing a commit

## Problem

Scripts that act as operators do broke version 0.2.0 in seven ways. A restarted or late `ingest` undid a fence, and two
primaries confirmed commits. A rolled-back primary was accepted at a segment boundary. An old base backup recovered 100
of 110 confirmed rows after a promotion, with no error. A padded segment overwrote a standby's WAL. A primary without a
quorum could not shut down. After a store outage, commits waited up to 273 s for a standby's restart point.

## The seal

| Option | Result |
|---|---|
| A flag in the catalog | Rejected on paper. A node that cannot reach the store keeps accepting appends, and the end LSN still needs an election. |
| A field in the replica's state | Rejected on paper. It needs a stored format, a wire field, and rules in reconciliation and moves. |
| The maximum `writer_promise` | Rejected on paper. It stops a reopening writer, but a new one overwrites it. |
| The single term `u64::MAX` | Rejected on paper. If its candidate dies after a minority's votes, nobody can stand again. |
| **A range of terms in which nobody may append** | Chosen. No new state or message, and the election's own argument gives one end. |

A writer of 0.2.0 answers `stale_term` by standing higher, without limit. So the refusal in a sealed term is
`malformed`, on which it stops. The cost: a log node of 0.2.0 cannot take part in a seal, since it refuses a step of
more than 2^32 terms. With seals drawn, 1,500 simulation seeds completed 1,696 seals and refused 23,466 openings, and
none failed.

## The link

A successor's id is its predecessor's with another timeline number. A WAL file's name therefore gives the id to look up,
a client lists nothing, and the catalog's uniqueness of ids stops two servers from sharing a number. The catalog stores
only the predecessor and the switch LSN, from which history files are generated. Storing the history file in an extra
first segment would have needed no catalog entry, but costs a segment per promotion and protects nothing from deletion.

What PostgreSQL's source (`xlogrecovery.c`, `walsender.c`) required beyond that:

- The search for the latest timeline stops at the first missing history file. Every number up to the newest therefore
  has an entry, and a deleted one answers with a file that has no ancestors.
- After a miss, recovery asks for the same segment on each ancestor. On a branch that would replay past the switch, so a
  new timeline that is still empty answers with its predecessor's bytes up to the switch.
- A standby can be promoted beyond the sealed end. Its timeline starts at that end's segment, and ingest streams the gap
  from the old PostgreSQL timeline. A temporary slot keeps the promotion's checkpoint from removing it.
- A slot's `restart_lsn` follows the reported position downwards too, which lets `init` retain the switch segment
  without writing the timeline itself. The manual does not promise this. If it stops holding, `ingest` fails on removed
  WAL before it confirms anything.

`init` links only to a sealed predecessor, and never seals one. Otherwise a clone made for a test would stop production,
or become the timeline that its next recovery follows.

## Divergence

Any fixed overlap can match, since the padding after a segment switch is zeros in both logs. A checksum of the whole log
would need WAL that the primary has removed. But the slot is rolled back with the disk, and only confirmations move it.
The divergence therefore lies above its `restart_lsn`, which is exactly the WAL that the primary retains.
`READ_REPLICATION_SLOT` makes PostgreSQL 15 the minimum.

## Retention

A standby makes a restart point on a timer or when it reads a new segment, and only at a checkpoint record that it has
replayed. A retention limit withholds those very segments. Forcing restart points would need a SQL connection, and would
still deadlock once checkpoints are further apart than the limit. `restore-wal` prefers the object store anyway, so the
retained copy had no reader. The first fix therefore trimmed whatever was uploaded, and commits resumed 2 s after the outage.

That broke P1 for a standby that reports, and rested on a guess from the timeline's id. It was replaced by two rules. With a
consumer, trimming waits for the restart point, and stored WAL counts toward the disk budget but not toward
`timeline_retention`. A timeline that is created with no consumer trims what is uploaded. "No consumer" is a reserved
external id and not a new variant, because 0.2.0 must be able to decode every batch.

## Recognizing a PostgreSQL timeline

A catalog flag would miss those of 0.2.0, and the first page header is absent from an empty timeline. The rule uses the
spec: the id's format, an external consumer, segments of at least 1 MiB and a start above 0. About one random id in
87,000 has that format, so `timeline create` never generates one. A library user's timeline that meets every condition
may retain more, and is refused by `timeline append`.

## TLS

The manual's certificates name the host only in the common name, and are either their own authority or of version 1.
rustls accepts none of these.

| Option | Result |
|---|---|
| The system's OpenSSL, as in libpq and in 0.3.0 | Every build needs its headers and `pkg-config`, and every node its library. |
| A vendored OpenSSL | The build needs Perl and `make`. Not built. |
| `webpki`, with a second validation for what it rejects | Written first. `webpki` checks neither the validity nor the constraints of a trust anchor, which OpenSSL does, so both paths needed those checks. |
| **One path search over `x509-parser`** | Kept: about 200 lines, with no new dependency. Only name constraints go to `webpki`. |

The cost is that this code decides trust. It refuses any critical extension that it does not evaluate, and a unit test
puts each defect into a path. Unlike OpenSSL, it does not accept an authority on P-521 or Ed448.
