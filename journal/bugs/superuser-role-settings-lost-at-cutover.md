# A cutover dropped a superuser's role settings

Found by the schema tester, a model. The application logged in as `postgres`, with `search_path` and `TimeZone` set by `ALTER
ROLE`. After the cutover it read another table, in another time zone.

**Cause.** Every difference of lagproof's own role, or of a role that is administrative on both servers, counted as unobservable.

**Fix.** A setting that can affect results is a named difference for every role that can log in on both servers. It is not copied,
because such a role serves the target's other databases too.

**Cost.** An administrator with different settings on the two servers needs a correction or an acceptance.

**Test.** `TestSettingsOfAdministrativeRolesAreNamed` in `internal/schema`. Without the fix there is no condition.
