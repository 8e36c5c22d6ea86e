# A setting assigned under a role ended its session

Found by the client tester, a model. After `SET ROLE reporting; SET temp_file_limit = '1GB'`, a change of client or a
cutover ended the session if only that role had the privilege.

## Cause

The gateway always restored the role last.

## Fix

A setting that the current role may assign, and the session's user may not, is restored after the role. A session that
has since left that role still ends.

## Test

`TestSettingThatOnlyTheCurrentRoleMayAssignIsRestored` in `internal/gateway`.
