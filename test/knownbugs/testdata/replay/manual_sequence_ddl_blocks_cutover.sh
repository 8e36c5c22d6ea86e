#!/bin/bash
# Without a superuser, widen a serial key to bigint as the manual says: as lagproof's role under lagproof.agent, on the replica and then on the primary.
# EXPECTED: nextval still fails on the replica, and the cutover succeeds with the primary's sequence definition.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

# restrict_source_role gives lagproof the source grants of docs/schema-support.md, "Without a superuser".
restrict_source_role() {
  run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION" -c "GRANT CREATE, TEMP ON DATABASE app TO migrator" \
    -c "GRANT SET ON PARAMETER session_replication_role TO migrator" -c "GRANT pg_read_all_stats, billing TO migrator"
  SOURCE_DSN=postgres://migrator:secret@127.0.0.1:$SOURCE_PORT/app
}

run_ddl() { run_setup_sql "$1" -U migrator -c "SET lagproof.agent = on" -c "$2"; }

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
restrict_source_role
run_setup_sql "$TARGET_PORT" -c "CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION CREATEROLE CREATEDB" -c "ALTER DATABASE app OWNER TO migrator" \
  -c "GRANT SET ON PARAMETER session_replication_role TO migrator" -c "GRANT pg_read_all_stats TO migrator"
TARGET_DSN=postgres://migrator:secret@127.0.0.1:$TARGET_PORT/app
initialize_nodes
start_migration
run_setup_sql "$TARGET_PORT" -c "ALTER ROLE billing PASSWORD 'secret'"
wait_until 30 run_lagproof accept passwords:epoch_1 || abort_setup "lagproof accept passwords:epoch_1"
wait_until 30 run_lagproof accept setting:custom || abort_setup "lagproof accept setting:custom"
wait_for_preconditions

statement="ALTER TABLE invoice ALTER id TYPE bigint"
# The control leaves the sequence alone.
[ "${CONTROL:-0}" = 1 ] || statement+="; ALTER SEQUENCE invoice_id_seq AS bigint MAXVALUE 9223372036854775807"
run_ddl "$TARGET_PORT" "$statement"
run_ddl "$SOURCE_PORT" "$statement"
require_match
# The blocker's remedy is to correct the copy, so the statement is repeated there.
run_ddl "$TARGET_PORT" "$statement"
sleep 6
replica_value=$(run_sql "$TARGET_PORT" -U billing -c "SELECT nextval('invoice_id_seq')" 2>/dev/null)
if ! run_lagproof cutover --to cloud-a --timeout 15s >cutover.log 2>&1; then
  contains_pattern invoice_id_seq cutover.log >/dev/null || abort_setup "lagproof cutover: $(tail -3 cutover.log)"
  report_fault "nextval on the replica returns '$replica_value', and the cutover is refused for a maximum that the copy no longer has:$(tail -1 cutover.log | cut -c1-200)"
fi
[ -z "$replica_value" ] || report_fault "nextval on the replica returns $replica_value"
is_query_true "$TARGET_PORT" "SELECT max_value = $(run_sql "$SOURCE_PORT" -c "SELECT seqmax FROM lagproof.sequence_definition WHERE seqrelid = 'invoice_id_seq'::regclass") FROM pg_sequences WHERE sequencename = 'invoice_id_seq'" ||
  report_fault "the new primary's sequence has another maximum"
report_success "the replica's sequence stayed stopped, and the cutover succeeded"
