# Fault injection

## Problem

Scenarios need power loss, stalled syncs, clock jumps and silent cuts on real processes, without root and without fault
code in a node. SIGKILL alone cannot show an acknowledgement before fsync, because the page cache survives it.

## Options

Only the last one was built; the others fail a requirement.

| Option | Verdict |
|---|---|
| Switches in the node | A production binary could then lose data on request. |
| device-mapper, iptables, netem | Need root. |
| A FUSE file system | Needs `/dev/fuse` and a mount, and covers neither clocks nor links. |
| A proxy alone | Nodes advertise one address each, so it cannot tell who connects. |
| **A preload library and a proxy** | Needs only rustc. Processes that no fault targets run without it. |

## How it works

- **Power loss.** Before each write in the data directory, the library saves the old bytes and size in an undo file. A
  sync removes that file. After the kill, the harness applies what remains. Holding writes in memory instead would lose
  them on a plain kill too, which a kernel does not.
- **Links.** `connect` binds the socket to a loopback address that identifies the process, and goes to the proxy. During
  a cut the proxy holds bytes, ends of stream and resets.

## What it does not model

- Torn writes and lost directory changes. The log store's own tests cover those, at every I/O call.
- Calls that bypass the wrapped C functions, such as `writev`, `mmap` and raw system calls. A test runs the real log
  store under the library, and fails if its commits escape it.
- Lost TCP acknowledgements: in a one-way cut the other direction flows without limit. A `connect` across a cut succeeds
  and then receives nothing.
