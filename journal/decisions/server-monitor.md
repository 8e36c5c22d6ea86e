# Server monitor

Three faults had one cause: settings and slots were examined once, by `check`, or not at all.

- **Durability.** `status` read `synchronous_commit` in lagproof's own session, so a role with `off` lost an acknowledged row in a failover.
  Overriding the setting in the gateway was rejected: the owner chose it, and direct clients would differ. `status` names it and withdraws its claim.
- **The wildcard.** lagproof's walsender matches `'*'` under any name. Its status update with a flush location also reported the received
  location as written, which released `remote_write` commits. It now reports only the confirmed location there. Never sending a flush
  location is no option, because the slot would not advance.
- **Slots.** The agent measures, not the log store, because a slot also grows when every store is down, and replicas have slots too. Time left alone
  is a bad trigger: a healthy slot with a small limit always has minutes left. So it needs a minute without progress, or else a quarter of the limit.

A standby's slot is dropped only if `sync_replication_slots` is on and the slot is not synchronized. Patroni's copies look the same
without that setting, so other stale slots are only named.

## Details omitted from the manual

### WAL that a slot retains

PostgreSQL drops a slot that retains more WAL than `max_slot_wal_keep_size`. An open write transaction in any database of
the server holds a slot back, as does a stopped reader. Each agent checks its copy's slots every second. Once one
retains a quarter of the limit, or has not advanced for a minute and has less than an hour left, `status` warns with the
WAL left, the time left and the blocking backend. The metrics `lagproof_slot_*` and the alert `LagproofSlotAtRisk` report the same.

### Durability of the primary

`status` shows a site as surviving a lost disk only if each of its servers has a connected synchronous standby, or the
site declares replicated storage, and no default of the server, the database or a role sets `synchronous_commit` to `off`, or to `local`
beside a standby. It names each such default. A client that changes the setting in its own session accepts that loss itself.

lagproof's replication connections never count as a standby. With `*` in `synchronous_standby_names` another client's could, so that value
blocks `start` and cutover.
