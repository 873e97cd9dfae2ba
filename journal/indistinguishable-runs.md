# Known issues that no node can decide

Release 0.6.0 moved these losses and wrong answers into the fault model, and dropped or renamed their tests. That fixed nothing, so each has its `known_issue_` test and its
line again. A model reviewer gave the two runs below for each: a node receives equal inputs in both, and must act differently. They are arguments, not machine-checked proofs.

| Issue | One run | The other | Why no single action serves both |
|---|---|---|---|
| An exact copy of the store | All replicas reach the original. | All reach a copy with its identity and counters. | Only the first may trim, and a cluster that never trims fills its disks. |
| Two lost disks | They held a commit. | They held none. | The survivor has the same log, and no other copy exists. |
| A declared loss beside a block snapshot | The peer's disk is intact. | It is a snapshot from before a commit that the declared disk had. | The declaration exists to continue in the first. |
| A segment of a pruned term | That term committed the replica's bytes. | A forgotten later term replaced them. | Uploading them repairs the first, and stores wrong bytes in the second. |
| A segment lost within a minute | The store lost one object. | The bucket was rolled back. | Continuing in the second forks the catalog. |
| A late DELETE | The store keeps the merged object. | It is rolled back after the DELETE was sent. | A store that deletes no superseded object grows without a limit. |
| A segment of 0.6.0 with an old time | It is old. | The store's clock was behind. | Only the first may expire, and it must. |
| A primary at another address | It is stopped. | It runs where no gateway looks. | Neither sends the fleet anything. Its commits fail, so nothing false is acknowledged. |
| An offline listing | The store has no later batch. | It hides one. | No node answers, and the flag exists to work from the bucket alone. |

Three more need a choice that the operator has made with a flag or a certificate:

| Choice | Why it stays |
|---|---|
| A trusted writer that lies | Release 0.5.0 had the replicas check each other. That multiplied the failover stall by four, and still missed some lies: see [trusted writers](trusted-writers.md). |
| `--pg-allow-missing-module` | Without code in the server, PostgreSQL itself reports a cancelled commit as a success. |
| `--allow-streaming` | Such a standby replays WAL before any quorum has it, over a connection in which walbroker takes no part. |

Not restored as tests, because each needs a faulty or obsolete peer that the harness lacks: a broker that forges reports, a store whose conditional create is only rarely
not atomic, tail objects of 0.4.0 without an index, and the false `Fenced` of a 0.5.0 client.
