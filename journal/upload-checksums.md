# Which checksum protects an upload, and which stores are refused

## Problem

A model tester inverted one bit of one segment upload, on SeaweedFS 4.18 and 4.09 and on MinIO 2024-12-18. Each stored it. The replicas compared only the
uploader's own metadata, so all three trimmed, with health "ok". Version 0.5.0 sent an unsigned payload with `x-amz-checksum-crc64nvme`, which these stores ignore.
On SeaweedFS 4.09, overlapping conditional creates of one key also all succeed, which forked the catalog. The probe sent its creates in turn, and passed.

## Checksums

Each cell is the answer to a body with one inverted bit, at 16 bytes and 70 kB. MD5, CRC-32 and SHA-256 gave the same at 20 MiB.
The time is that of one thread of an AMD EPYC on a busy machine, as the median of five runs of the crates that the product links.

| Header | MinIO 2025-01-20 | MinIO 2024-12-18 | SeaweedFS 4.18 | SeaweedFS 4.09 | `rclone serve s3` | Time for 16 MiB |
|---|---|---|---|---|---|---|
| `x-amz-checksum-crc64nvme` | 400 | **200** | **200** | **200** | **200** | 0.5 ms |
| `x-amz-checksum-crc32`, `-crc32c` | 400 | 400 | **200** | **200** | **200** | 0.4 ms (CRC-32C) |
| `x-amz-checksum-sha256`, or a signed payload | 400 | 400 | **200** | **200** | **200** | 10 ms |
| `Content-MD5` | 400 | 400 | 400 | **200** | 400 | 30 ms |

The first guess was the signed payload, which is one setting of `object_store`. SeaweedFS does not check it.

| Option | Verdict |
|---|---|
| Keep the CRC, and refuse stores that ignore it | It refuses three of the four servers. |
| Let the probe choose the CRC where it works | It saves the 30 ms. But behind a load balancer, as during a store's upgrade, the probe and an upload reach different servers. |
| Send both | Cloudflare R2 refuses two checksums, according to its users' reports. |
| Read each upload back | It doubles the traffic, and finds the damage only after a conditional create has made it permanent. |
| **`Content-MD5` alone** | Chosen. AWS documents that directory buckets do not take it, so those keep the CRC, by their reserved suffix. |

MD5 costs 1.9 s of one core for each GB, on a blocking thread: 0.1 cores in the whole reference fleet, and 0.5 for a timeline of 250 MiB/s. It delays an upload by 30 ms.
`object_store` cannot send the header, and AWS refuses it unless it is signed, so an HTTP layer adds it and signs the request again. AWS itself was not available for a test.
The first version sent no checksum at all, because `HttpRequestBody::is_empty` is inverted in 0.14.3. The new probe caught that.

## Segments that no store has verified

An upload now marks its object with `x-amz-meta-walbroker-verified`. The comparison before a trim reads every block of a segment without that mark: one that 0.5.0 has
uploaded, before or during the upgrade, and any in a directory, which verifies nothing. A damaged one raises `segment_mismatch`, and the replicas keep their bytes.
A node that looks for a segment on behalf of a replica without the store does the same, unless it still runs 0.5.0.
Reads are 2 MiB each, and 16 MiB at a time for each node. Segments that 0.5.0 has already trimmed cannot be repaired, and their reads fail by checksum as before.

## Probes

Before its first write, a store handle sends a body that differs from its checksum, beside the repeated create. Only `BadDigest` or `InvalidDigest` counts as a refusal.
It then sends three overlapping creates for each of four new keys, and deletes them.

| Overlapping creates of one key on SeaweedFS 4.09 | 2 | 4 | 8 |
|---|---|---|---|
| Rounds of 100 with several winners, at three body sizes | 92 to 100 | 98 to 100 | 100 |

`cluster init` found the race in 300 of 300 runs on SeaweedFS 4.09, and refused MinIO 2024-12-18 in none of 300.

- **Only two successes refuse a store.** A 409, a throttled request, a lost reply or a timeout is no evidence, so no correct store is refused. The races bypass the retry
  budget, start only once the store has answered the other probes, and outlive their caller's timeout.
- **The verdict lasts for the process.** Otherwise each write would repeat the race until one missed.
- **Cost:** 13 more PUTs of 5 bytes and 4 DELETEs for each process that writes, and one more round trip before its first write. A command that exits at once leaves about one probe object.
- **Limit:** a store whose race is rare passes. The catalog chain and the comparison still report a fork, but do not prevent it.

The tests are `remote_store::validation::`, `put_carries_one_signed_checksum` and `replicas_keep_a_segment_whose_unverified_upload_was_damaged`.
