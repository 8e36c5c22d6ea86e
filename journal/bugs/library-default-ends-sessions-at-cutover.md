# A library's default ended every session at a cutover

Found by the gateway tester, a model, in the fix that keeps a login's defaults. With a default for
`auto_explain.log_min_duration` and the library preloaded at only one site, each session ended with 57P01.

## Cause

With the library, the setting needs a superuser and was left out of the login's defaults. Without it, it is a custom
setting and was included. The comparison took that for a changed default.

## Fix

Each login also lists the libraries' restricted settings, and the comparison skips those that either side lists.

## Cost

One more read of `pg_settings` for each login.

## Test

`TestDefaultOfALibraryThatOneSiteLoadsEndsNoSession` in `internal/gateway`.
