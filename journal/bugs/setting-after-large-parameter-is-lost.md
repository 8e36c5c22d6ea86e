# A setting named after a large parameter was lost

Found by the client tester, a model. After `set_config($1, $2, false), set_config($3, $4, false)` with 5,000 bytes in `$2`,
a cutover or a change of client lost the second setting.

## Cause

The gateway read only the first 4 KiB of a `Bind` message. Treating the unread name as computed ended the silent loss,
but refused the statement or ended the session.

## Fix

A `Bind` message whose parameters name settings is buffered whole.

## Cost

Such a message takes its size in memory, as a `Query` message does.

## Test

`TestSettingNamedAfterALargeParameterFollowsTheSession` in `internal/gateway`.
