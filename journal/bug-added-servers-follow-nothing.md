# After growth, the first page servers followed almost every timeline

- **Found by** a model tester of limits.
- **Symptom.** A fleet with 1,200 timelines grew from 3 to 12 servers. Each owned 100, but seven followed none, and one about 400.
- **Cause.** A shard ranked its followers from its first owner, which therefore followed every shard that it had given away.
- **Fix.** It ranks them from its successor, or else its owner. A restart names the previous owner as the successor, so it still only swaps roles. While the first owner is evicted,
  a shard keeps its follower, so that a rack's loss causes no further loads.
- **Option not taken.** Keeping the first owner unless it has more than its share would make followers depend on timeline counts, and every process caches them until the fleet changes.
- **Cost.** A move for balance is followed by one more load, on the new follower. In a mixed fleet, 0.6.0 computes the old follower for moved shards, and replays or asks it in vain.
  Followers are less even where some adjacent servers share a rack and others do not: in such a simulated fleet, one followed 44 timelines for a mean of 16.
- **Result.** The servers follow 50 to 150 timelines, for a mean of 100 (one run).
- **Test.** `added_servers_end_an_overload_and_share_the_followed_shards`.
