# Node identity

## Two processes with one id

In 0.2.0 the last process to start owned an id. A replaced log node that came back under `Restart=always` had a valid
marker, so it registered its old address without a new generation and then exited. The catalog pointed at a dead port
while the replacement ran unreachable. After a reboot the old machine took a generation instead, and the two displaced
each other for as long as both were restarted. Each takeover costs a node its disk, so two of them during one power loss
could lose acknowledged data.

Options, all argued on paper except the last:

| Option | Why not |
|---|---|
| Only an exit code that stops the supervisor | Other supervisors ignore it, and the unit starts again at boot. |
| Only a probe of the registered address | The loser retries until the winner restarts, and then wins with an old or empty disk. |
| Let the old disk return after a long silence | After a fleet-wide power loss, several old disks could return at once. |
| A disk id in the catalog | A clone has the same id, and a backup that predates a wipe could not be restored on the same machine. |
| A probe, plus the disk's own record of what it has registered (chosen) | It needs a flag for the rare deliberate return. |

The rules are in `core::admission`. The flag names the generation that it replaces, so it is harmless if it stays in a
config file.

Wrong guesses during the design:

- That a different address identifies a different machine. The example configs advertise DNS names, which a replacement
  inherits. A node therefore probes its own address, and serves `IdentifyProcess` before it registers.
- That a refused process needs no state. A mistyped id on an empty disk would win at the real node's next restart, so a
  refusal is stored.
- That page servers need only the probe. Two that reach the store but not each other would still alternate. A displaced
  page server therefore exits only once its successor answers.

What remains: if one address leads each machine to itself, as a cloned IP address does, an old disk looks like a restored
backup and displaces the running node once. That node then stays down, so they do not alternate.

## The marker

Its checksum covered the boot id, which catches a reboot but not a restore. Refusing directories outside tmpfs stops
volume snapshots, but not `cp` into a tmpfs. The inode number stops a copy, but not a write into the existing file. A new
inode at each start misses a snapshot of the running node. System V shared memory cannot be copied, but does not outlive
a container. The change time covers all of these: no tool can set it, and stores through a locked mapping leave it alone.
A 0.2.0 marker has no such proof, so the first start after the upgrade is unverified.

## Racks

Refusing a second spelling would have kept existing nodes from starting. Comparing normalized names needs no change to
stored data, and a false match only restricts placement.

## Permissions of a directory store

A umask of 077 alone breaks it: one `timeline create` by root would store a catalog batch that no node can read. Changing
the mode after `object_store` has linked the file leaves the same result after a crash. The store therefore writes its own
files, with the owner, group and mode of its directory.
