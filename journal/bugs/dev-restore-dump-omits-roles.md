# `dev fault restore-dump` failed if an object named a role

Found by the core tester, a model. `pg_restore` failed on the missing role, and `start --adopt` then refused the server.

**Cause.** The fault restored the database, but not the server's roles.

**Fix.** It first restores `pg_dumpall --roles-only`, without the attributes of the two roles that every new server has. The nodes' role
must not log in before the restore has ended.

**Test.** `TestSeededTargetsAreAdoptedUnderLoadThroughCutover`.
