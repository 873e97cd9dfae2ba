# `stored_bytes` omitted partial segments, and what branches keep of a deleted parent

**Found by.** A review of the known bugs.

**Symptom.** After a tenant's timeline was branched and deleted, its `stored_bytes` was 0, although the store had the whole log. An idle timeline's partial segments never counted.

**Cause.** The census summed `uploaded_lsn` of live timelines, which covers only complete segments.

**Fix.** A replica answers with the end of its partial segments if that is higher. The census adds each retained log, from its own fork to the highest fork of its branches. Branches have their parent's tenant, so it has one owner.

**Cost.** A billed field rises, and the bytes of an archived incomplete segment are both retained and stored. Bytes above the highest fork in a retained object do not count. A replica of 0.6.0 still answers without partial segments.

**Test.** `stored_bytes_include_partial_segments_and_those_of_a_deleted_parent`.
