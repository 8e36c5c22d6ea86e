# A prepared literal kept another tenant's time zone

- **Found by** the tester of the gateway fixes, a model. It was a regression.
- **Symptom.** A client set `search_path` and `TimeZone` for a second tenant, and its prepared `INSERT` stored 09:00 instead of 00:00.
- **Cause.** A repeated Parse always used the settings of the first, but PostgreSQL converts literals again under another `search_path`.
- **Fix.** After any assignment of the path or the role, a repeated Parse uses the current date settings.
- **Limit.** An assignment of the same path also counts, and an invalidation does not. No query shows whether PostgreSQL has converted
  a literal again, so neither choice is always right. Always using the current settings was wrong after every change of `TimeZone`.
- **Test.** `TestDateLiteralFollowsTheTimeZoneOfANewSearchPath` in `internal/gateway`.
