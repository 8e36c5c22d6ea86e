# An immediate rollback lost a listener's notifications

Found by the client tester, a model. If a cutover began within 1 s of the previous one, an idle listener ended with 57P01.
If that cutover also committed within the second, the listener silently missed the notifications in between.

## Cause

Idle sessions moved only once a second. The next cutover closed the unused successor, which held the notifications.

## Fix

The preparation of a cutover first moves the sessions that are still on an earlier primary.

## Test

`TestIdleListenerKeepsItsNotificationsThroughAnImmediateRollback` in `internal/gateway`.
