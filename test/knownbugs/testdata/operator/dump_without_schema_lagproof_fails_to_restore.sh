#!/bin/bash
# Back up the primary as the manual says for an unprivileged role, with pg_dump --exclude-schema=lagproof, and restore it on another server.
# EXPECTED: pg_restore --single-transaction restores the rows. If the fix is other documented options, adapt the script to them.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_backup() { "$POSTGRES15_BIN/pg_dump" -p "$SOURCE_PORT" -U billing --exclude-schema=lagproof -Fc -f backup.dump || abort_setup pg_dump; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
# The control takes the backup before start.
[ "${CONTROL:-0}" != 1 ] || create_backup
initialize_nodes
start_migration
[ "${CONTROL:-0}" = 1 ] || create_backup
run_setup_sql "$TARGET_PORT" -c "CREATE DATABASE restored"
"$POSTGRES15_BIN/pg_restore" -p "$TARGET_PORT" -d restored --single-transaction backup.dump 2>restore.log && report_success "the backup restores"
report_fault "nothing is restored: $(head -2 restore.log)"
