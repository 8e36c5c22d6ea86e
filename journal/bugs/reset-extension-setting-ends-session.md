# A library's reset setting ended a pooled session

Found by the client tester, a model. After `SET LOCAL pg_trgm.similarity_threshold`, a change of client ended the session
with 22023. The gateway tester, a model, found the same after a function's `SET LOCAL`.

## Cause

Before its library is loaded, the setting is a placeholder, which reads as `''` after the transaction. The gateway
assigned that value on a backend that had loaded the library.

## Fix

A placeholder's empty value is not assigned to a setting that a library has defined.

## Cost

If a session assigns `''` to a library's setting before the library is loaded, it can get the default instead.

## Test

`TestResetSettingOfALibraryIsNotRestoredAsEmpty` in `internal/gateway`.
