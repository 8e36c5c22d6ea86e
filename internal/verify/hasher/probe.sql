SELECT pg_current_snapshot()::text, pg_current_wal_insert_lsn() - '0/0', age(pg_snapshot_xmax(pg_current_snapshot())::xid),
    pg_postmaster_start_time(), (SELECT oid FROM pg_database WHERE datname = current_database()),
    left(pg_walfile_name(pg_current_wal_lsn()), 8)
