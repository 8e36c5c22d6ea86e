# A custom setting was lost without a superuser

Found by the operator tester, a model. With the documented grants on the source, `app.tax_rate` in its `postgresql.conf` was
neither compared nor named. After the cutover new rows got the rate 0.

**Cause.** Custom settings are listed from `pg_file_settings`. If the role may not read it, the profile had none, and an
unreadable list counted as an empty one.

**Fix.** A primary that cannot list them blocks the cutover as `setting:custom`, until the operator grants the view or accepts the
name. A target that cannot list them adds no condition, because every custom setting of the primary is then named as missing; one
that only the target has goes unnoticed.

Probing the names that the schema mentions was rejected, since the application can use a name that occurs nowhere in the schema.

**Cost.** One more acceptance without a superuser. Two end-to-end tests without a superuser now accept that name.

**Test.** `TestCustomSettingsThatCannotBeListedAreNamed` in `internal/schema/observable`. Without the fix there is no condition.
