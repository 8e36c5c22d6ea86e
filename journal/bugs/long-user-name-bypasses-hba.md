# A longer user name bypassed pg_hba.conf

Found by the gateway tester, a model. A role with a name of 63 bytes was rejected by name, and logged in through the
gateway with one more character.

## Cause

The rules were compared with the whole name, while the lookup of the role and the server truncate it.

## Fix

The user and database names are truncated when the startup packet is read.

## Cost

None.

## Test

`TestAccessRulesFailClosed` in `internal/gateway`.
