# Where a pooler's hooks run

A pooler that stays paused is an outage, so the resume must outlive whatever ran the pause.

| Option | Verdict |
|---|---|
| In the command | The simplest to install, but nothing resumes after its crash. A watchdog process dies with the operator's machine. |
| In the driver, with the programs named in the request | Any holder of a certificate could then run any program on a coordinator's host. |
| In the driver, from its own configuration (chosen) | The topology records the pending hooks before the pause. A coordinator that finds their node idle or unreachable claims them with one update. |

A cut-off node and its successor can both run a hook, so hooks must be repeatable. A wrong hook loses no data, because the fence decides
where a write succeeds. Without a quorum the driver resumes at once, since a source that has not voted reopens by itself.

PgBouncer's console cannot change a database's host, but it accepts `SET conffile` and `RELOAD`. So the recipe needs no access to the
pooler's files. Nothing was measured.

## Hooks that end late

The independent check found two lasting outages. A pause hook outlived its crashed node and took effect after the successor's resume, and
the switch of a suspended node ran after a rollback. A hook is now killed with its node, a successor repeats its work after `hook_timeout`,
and a node whose switch names a former primary records the hooks as pending again.
