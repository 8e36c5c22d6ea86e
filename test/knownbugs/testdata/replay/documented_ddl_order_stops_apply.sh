#!/bin/bash
# Without a superuser, drop a column as the manual says: on the replica first, then on the primary. The application inserts one row in between.
# EXPECTED: the copies match afterwards, or the warning or blocker gives a remedy (it mentions ADD COLUMN or resync).
# If the fix is another documented order, adapt the script to it.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

# restrict_source_role gives lagproof the source grants of docs/schema-support.md, "Without a superuser".
restrict_source_role() {
  run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION" -c "GRANT CREATE, TEMP ON DATABASE app TO migrator" \
    -c "GRANT SET ON PARAMETER session_replication_role TO migrator" -c "GRANT pg_read_all_stats, billing TO migrator"
  SOURCE_DSN=postgres://migrator:secret@127.0.0.1:$SOURCE_PORT/app
}

drop_column() { run_setup_sql "$1" -U migrator -c "SET lagproof.agent = on" -c "ALTER TABLE invoice DROP COLUMN state"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
restrict_source_role
run_setup_sql "$TARGET_PORT" -c "CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION CREATEROLE" -c "ALTER DATABASE app OWNER TO migrator" \
  -c "GRANT SET ON PARAMETER session_replication_role TO migrator" -c "GRANT pg_read_all_stats TO migrator"
TARGET_DSN=postgres://migrator:secret@127.0.0.1:$TARGET_PORT/app
initialize_nodes
start_migration

drop_column "$TARGET_PORT"
# The control has no write between the two statements.
[ "${CONTROL:-0}" = 1 ] || insert_invoice "$GATEWAY_PORT" || abort_setup "insert"
drop_column "$SOURCE_PORT"
insert_invoice "$GATEWAY_PORT" || abort_setup "insert"
wait_until 20 wait_for_match 5 && report_success "the copies match"
save_status
contains_pattern 'ADD COLUMN|resync' findings.log && report_success "status gives a remedy"
contains_pattern 'is in the log but does not exist' findings.log >/dev/null || abort_setup "no match for another reason: $(tail -3 verify.log)"
report_fault "both copies have the same schema, but apply has stopped:$(grep 'is in the log' findings.log)"
