# A revoked function or schema stopped apply for all tables

**Found by** the testers of the known limits and of the replay fixes, models.

**How it showed.** After `REVOKE EXECUTE ... FROM PUBLIC` or `REVOKE ALL ON SCHEMA public FROM PUBLIC`, the next write of a table
with a check function stopped every applier.

**Cause.** A replica writes such a table as its owner, who lacked a privilege that the client on the primary had.

**Fix.** The temporary grants also cover the schemas of the table, its types and its functions, and the ordinary functions that
those call. If the write still lacks a privilege, it runs with the checks suspended: the primary has evaluated them. That gives the
owner's code nothing, and also covers a check that reads a table which the owner may not read.

**Cost.** Each such statement fails once or twice before it succeeds, and writes the catalog. Suspension needs a superuser.

**Open.** An index or a generated column must be evaluated, so apply still stops if it needs a `SECURITY DEFINER` function that the
owner may not call: `replay/revoked_index_function_stops_apply`. A grant would let the owner act as that function's owner, and
skipping the table would lose its changes in a promotion.

**Test.** `TestRevokedFunctionsAndSchemasStopNeitherTheApplierNorARead` in `internal/replica`.
`TestFunctionsThatBecomePrivilegedRunOnlyWithTheOption` now reaches the stopped state through an index.

**Failed attempt: reject the row.** With SQLSTATE 42501 as a row violation, the other tables kept replicating. But the row went to the quarantine
on every replica, none served reads, and the automatic repair failed repeatedly and advised dropping a constraint. That replaces a stall, which
ends by itself after a `GRANT`, with copies that lack acknowledged rows, so it was discarded.

**Only considered.** Granting `EXECUTE` where the owner has no function in the table's definition is not safe: a function without its own
`search_path` would run as its definer with the owner's schemas in the path. Making the function `SECURITY INVOKER` for the write could
silently change its result, and so the index. Refusing the `REVOKE` would fail a script that grants again in its next statement, and miss a revoked membership.
