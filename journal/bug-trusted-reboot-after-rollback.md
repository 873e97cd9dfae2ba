# With `trust_disk_after_reboot`, a rolled-back disk votes without its promises

- **Found by** the design of [trusted reboots](trusted-reboots.md), and listed by a model reviewer of the known bugs.
- **Symptom.** After a block-level rollback and a reboot, the disk resumes its generation without its later promises and appends. With a lagging peer it forms a quorum that lacks acknowledged bytes.
- **Cause.** Such a rollback keeps every inode, and rolls `log-end` back with the log, so the disk equals one that has lost power. A trusted start consults neither the peers nor the write counter.
- **Open.** Nothing on the disk can tell the two apart. The setting is off by default.
- **Test.** `known_issue_rolled_back_disk_is_trusted_without_its_promises` shows the log store's decision, which the start follows, and runs no election. Its control restores the same bytes into new files, and is not trusted.
