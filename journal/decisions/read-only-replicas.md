# A fenced copy that reports itself as read-only

Not built. A connection string with several hosts and `target_session_attrs=read-write` can select a fenced copy, whose writes then fail.

libpq decides by `default_transaction_read_only` and `in_hot_standby`. Before PostgreSQL 17, which has login triggers, only
`ALTER DATABASE ... SET default_transaction_read_only = on` changes them for one database. By reading the code, that needs:

- **The gateways' connections to a target.** They log in before it opens, and would stay read-only. A startup parameter that
  overrides the setting would also override a role's own `default_transaction_read_only`. So the target must reset it before
  the first login of a preparation, and set it again after an abort, when the gateways keep those connections.
- **The copying and comparison of database settings.** They must tell lagproof's value from the application's own.
- **Documented writes on a replica.** `lagproof.bypass_fence`, excluded and temporary tables and the emergency SQL would need
  `SET default_transaction_read_only = off`, which breaks programs that follow the manual.
- **Direct sessions that outlive the opening**, such as a pooler's, stay read-only until they reconnect.
- **`uninstall` and the emergency SQL** must reset it.
