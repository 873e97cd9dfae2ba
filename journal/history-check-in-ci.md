# A seeded history on real processes, in CI

The simulation has no page layers, store recovery or TLS, and several bugs of 0.6.0 needed two of those together.

`page_server::random_history` runs three rounds of eleven shuffled steps on three log nodes and two page servers, with TLS and a `hibernation_delay` of 1 s. After each step it compares one timeline's
bytes, current pages and past pages with a model, on the owner and on the follower. Before the last round, the catalog is replaced by its copy from one round earlier, and recovered from the disks.

| Binary | Result |
|---|---|
| `4fb9ce34` (0.6.0) | Seed 0 fails: the follower never returns a past page |
| `23620fbd` | 32 of 32 seeds pass, on a saturated machine, at about 40 s each |

**Not covered.** Its requests are sequential, so it finds no race between clients. It has no gateway, PostgreSQL, hold or policy, and its backup lacks no segment or checkpoint.
