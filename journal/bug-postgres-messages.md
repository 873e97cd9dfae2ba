# Six answers of the PostgreSQL commands misled

**Found by.** A model tester who followed the documents as a new user.

| Command | Before | Now |
|---|---|---|
| `list` as a reader or provisioner | Waited for its timeout, and showed `unknown`, because the reporter ignores refused sessions | Permission denied |
| `list` as a tenant's writer | Showed the gateway's error, with its paths | The log node omits a failure's report |
| `init --name` with the wrong tenant | Advised a new name | Names `--tenant` |
| `restore-wal` as another consumer | Waited for its timeout, and reported no quorum | Names the consumer |
| `restore-wal` at the end of the log | Printed `error:` in each successful recovery | Prints the answer alone |
| `record-backup` with a file | Reported a path below that file | Asks for the directory |

**Cost.** None.

**Tests.** `postgres::messages::`, `init_is_repeatable_and_refuses_another_server_or_name`, and `tenant_gets_the_state_without_the_error` in `log-node-core`.
