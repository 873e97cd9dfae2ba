# `ALTER SYSTEM RESET ALL` removed both guards against a start without the module

**Found by.** A model tester of the [start guard](bug-restart-without-module.md).

**Symptom.** After `ALTER SYSTEM RESET ALL` and a restart that dropped the module, 130 rows were acknowledged, and the promoted server had 100. If `ALTER SYSTEM` had installed the module, that one
statement dropped it too.

**Cause.** The change that added the start guard removed `synchronous_standby_names` from the manual's `postgresql.conf`. Both guards were then only in `postgresql.auto.conf`, which the module writes only at a start.

**Fix.** The module refuses that statement while the file has either guard, and the manual puts both into `postgresql.conf`.

| Option | Verdict |
|---|---|
| Only change the manual | It leaves out servers whose settings are all in `postgresql.auto.conf`. |
| Save both again after the statement | Argued. A crash in between loses them, and the write races with another `ALTER SYSTEM`. |
| Refuse in `ProcessUtility_hook` | Argued. The offset of the statement in `PlannedStmt` depends on the version. |
| **Refuse in `object_access_hook_str`** | Built. PostgreSQL calls it under the file's lock, before the write, with plain arguments. |

**Cost.** On such a server, an operator resets settings by name. That still works for each guard, because it is how a server leaves walbroker. An edit of the file is not noticed until the next start with the module.

**Test.** `postgres::module::reset_all_removes_no_setting_that_the_module_has_saved`.
