#!/bin/bash
# The nodes of fe3df62 are stopped under write load for the upgrade. While they are down the primary restarts, and its WAL exceeds
# max_slot_wal_keep_size. Nothing is restored, and the primary lacks nothing.
# EXPECTED: the upgraded nodes begin a new log generation, and the primary keeps accepting writes (CORE-7). CONTROL=1 leaves out the restart.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

tested_binary=$LAGPROOF
LAGPROOF=${PREVIOUS_BINARY:?}
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 10
initialize_nodes
start_migration
echo 'INSERT INTO invoice DEFAULT VALUES' >insert.sql
start_process load.log "$POSTGRES15_BIN/pgbench" -n -p "$SOURCE_PORT" -U billing -R 100 -T 100 -f insert.sql app
sleep 3.5
stop_nodes
stop_process "$PROCESS_PID"
run_setup_sql "$SOURCE_PORT" -c "ALTER SYSTEM SET max_slot_wal_keep_size = '16MB'" -c 'SELECT pg_reload_conf()'
for _ in 1 2 3 4 5; do run_setup_sql "$SOURCE_PORT" -d postgres -c 'CREATE TABLE filler (); DROP TABLE filler' -c 'SELECT pg_switch_wal()' -c CHECKPOINT; done
is_query_true "$SOURCE_PORT" "SELECT bool_and(wal_status = 'lost') FROM pg_replication_slots" || abort_setup "the slot is not lost"
run_setup_sql "$SOURCE_PORT" -c "ALTER SYSTEM RESET max_slot_wal_keep_size" -c 'SELECT pg_reload_conf()'
[ "${CONTROL:-0}" = 1 ] || { stop_server source; start_server source; }
LAGPROOF=$tested_binary
start_nodes
has_new_generation() { is_query_true "$SOURCE_PORT" "SELECT (anchor ->> 'generation')::int > 1 FROM lagproof.log_anchor"; }
wait_until 30 has_new_generation && wait_until 15 insert_invoice "$SOURCE_PORT" && report_success "the log has a new generation, and the primary accepts writes"
save_status; cat findings.log
report_fault "the intact primary has fence mode $(run_sql "$SOURCE_PORT" -c 'SELECT mode FROM lagproof.fence'): $(insert_invoice "$SOURCE_PORT" 2>&1 | head -n 1)"
