# Without a superuser, a check that depends on the time zone rejects a row (open)

- **Found by** the review in [narrowed-promises.md](../decisions/narrowed-promises.md).
- **Symptom.** A row passes a check of a table or domain in the client's time zone and fails it in UTC. The replica lacks it, or the initial copy stops.
- **Cause.** The log does not have the client's settings, and only a superuser can [suspend a check](domain-check-stops-initial-copy.md).
- **Attempt,** as SQL under a role without superuser: drop the constraint, store the rows and add it again `NOT VALID`, in one transaction. That stores the
  rows for a table and for a domain. But `VALIDATE CONSTRAINT` then fails in UTC, and with rows from two zones also in the client's zone. The replica
  would take an exclusive lock for each such row, and keep a constraint that differs from the primary's.
- **Rejected.** Trying other time zones fails for a chunk with rows from two zones, and for checks that read the time or other rows. Refusing every such
  check at `start` would refuse any check that calls a PL/pgSQL function.
- **Tests.** `check_rejects_row_without_superuser.sh` and `domain_check_stops_copy_without_superuser.sh`, which are expected to fail.
