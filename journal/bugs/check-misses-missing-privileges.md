# `check` passed what a role without superuser could not install or copy

Found by the operator tester, a model. `check` passed a table whose owner had revoked its own write privileges, and `start` then failed
halfway. It also passed extensions, event triggers and leakproof functions that the target's role could not create.

**Cause.** `check` took membership in the owner for every privilege, and compared only whether an extension was available.

**Fix.** `check` refuses a table that lagproof's role cannot lock, fence or read, and prints the grant. It warns about objects that need
a superuser. That is no error, because a managed service can permit them to its administrative role, and no catalog shows this.

**Test.** `TestCheckNamesWhatARoleWithoutSuperuserCannotFenceOrCreate` in `internal/schema/preflight`.
