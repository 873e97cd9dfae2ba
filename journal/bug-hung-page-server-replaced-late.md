# A page server whose writes hang is replaced after 24 s (open)

**Found by** an earlier model tester's case, which allows 20 s and passed on 0.6.0.

**Cause.** The fix for [slow keys](bug-slow-keys-evict-page-servers.md) reports a failing store only after 10 s without a successful write. A peer then counts ten writes of its own.

**Open.** That fix stays, because a few slow keys evicted most servers. Shortening the peer's count would evict servers at the end of a common outage. The server could probe as soon as a checkpoint is slow,
and report a failure once both its probe and its checkpoint have timed out. That was not tried.

**Test.** `known_issue_server_whose_writes_hang_is_replaced_only_after_about_20_s` in `page-core`.
