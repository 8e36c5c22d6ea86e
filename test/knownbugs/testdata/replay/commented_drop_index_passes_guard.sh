#!/bin/bash
# DROP INDEX CONCURRENTLY of a table's replica identity has a comment before the index's name. A reader delays it, and the application updates a row.
# EXPECTED: the statement is refused, as without the comment, or the update succeeds. CONTROL=1 leaves out the comment.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
run_setup_sql "$SOURCE_PORT" -U billing -c "CREATE TABLE parcel (code int NOT NULL, state text); CREATE UNIQUE INDEX parcel_code ON parcel (code);
  ALTER TABLE parcel REPLICA IDENTITY USING INDEX parcel_code; INSERT INTO parcel VALUES (1, 'booked')"
initialize_nodes
start_migration
comment='/* obsolete */'
[ "${CONTROL:-0}" != 1 ] || comment=
start_process reader.log "$POSTGRES15_BIN/psql" -Xp "$SOURCE_PORT" -c BEGIN -c 'SELECT FROM parcel' -c 'SELECT pg_sleep(6)'
sleep 1
start_process drop.log "$POSTGRES15_BIN/psql" -Xp "$GATEWAY_PORT" -U billing -c "DROP INDEX CONCURRENTLY $comment parcel_code"
sleep 2
output=$(run_sql "$GATEWAY_PORT" -U billing -c "UPDATE parcel SET state = 'delivered'" 2>&1) && report_success "the update succeeds; DROP INDEX: $(head -n 1 drop.log)"
report_fault "the guard admitted the statement, and the update fails: $(head -n 1 <<<"$output")"
