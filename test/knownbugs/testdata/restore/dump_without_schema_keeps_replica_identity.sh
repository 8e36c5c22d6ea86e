#!/bin/bash
# The primary has a table without a key. It is dumped without schema lagproof, and restored with the manual's commands.
# CONTROL=1 takes the dump before start.
# EXPECTED: the restored table has the default replica identity, as it had before start.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

dump_source() { run_with_timeout 60 "$POSTGRES15_BIN/pg_dump" -p "$SOURCE_PORT" -Fc --exclude-schema=lagproof -f backup.dump || abort_setup pg_dump; }
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE event (kind int)"
[ "${CONTROL:-}" != 1 ] || dump_source
initialize_nodes
start_migration
[ "${CONTROL:-}" = 1 ] || dump_source
run_setup_sql "$SOURCE_PORT" -c "CREATE DATABASE restored"
"$POSTGRES15_BIN/pg_restore" --list backup.dump | grep -Ev ' (TRIGGER|PUBLICATION) (.* )?[!~]?lagproof(_\w+)? ' >entries
run_with_timeout 60 "$POSTGRES15_BIN/pg_restore" -p "$SOURCE_PORT" --use-list entries --single-transaction --dbname restored backup.dump ||
  abort_setup pg_restore
identity=$(run_sql "$SOURCE_PORT" -d restored -c "SELECT relreplident FROM pg_class WHERE oid = 'event'::regclass") || abort_setup "the table is missing"
[ "$identity" = d ] && report_success "the restored table has the default replica identity"
report_fault "the restored table has relreplident = '$identity', which lagproof chose"
