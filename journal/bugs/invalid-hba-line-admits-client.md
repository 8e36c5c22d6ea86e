# An invalid line of pg_hba.conf admitted a client

Found by the gateway tester, a model. After a typing mistake in a `reject` line and a reload, the server still rejected
the client and the gateway admitted it.

## Cause

`pg_hba_file_rules` shows the file instead of the loaded rules, and the gateway skipped invalid lines.

## Fix

The gateway takes the file for the loaded rules only if it is valid and not newer than `pg_conf_load_time()`, and keeps
them until that time changes. Otherwise it refuses the login and names the cause. Keeping the last valid rules across a
reload is unsafe: the gateway may have missed a valid reload in between. A file that has changed since must admit the
client too.

## Cost

One more query of the monitor connection for each login from another host, one more with `pg_stat_file`, and one
connection after each reload. Those logins fail while the loaded rules are unknown. Without `EXECUTE` on `pg_stat_file`,
a valid edit that precedes the gateway's first read after a reload still counts as loaded.

## Test

`TestAccessRulesFailClosed` in `internal/gateway`.
