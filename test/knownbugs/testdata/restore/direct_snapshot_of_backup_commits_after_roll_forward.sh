#!/bin/bash
# A direct client that sets lagproof.epoch reads a restored primary before its roll-forward, and writes in the same transaction after the
# fence has reopened. CONTROL=1 sets no epoch.
# EXPECTED: the transaction, which has read the backup's rows, cannot commit.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

epoch=1; [ "${CONTROL:-}" = 1 ] && epoch=
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100)" \
  -c "CREATE TABLE payout (amount int PRIMARY KEY)"
initialize_nodes
start_migration
stop_server source
cp -a source snapshot
start_server source
wait_until 40 run_sql "$GATEWAY_PORT" -c "UPDATE account SET balance = 0" || abort_setup "the gateway accepts no write"
wait_until 30 is_query_true "$TARGET_PORT" "SELECT balance = 0 FROM account" || abort_setup "the target did not receive the update"
stop_nodes
stop_server source immediate
rm -rf source && mv snapshot source
start_server source
start_process client.log "$POSTGRES15_BIN/psql" -XAtq -v ON_ERROR_STOP=1 -p "$SOURCE_PORT" -c "SET lagproof.epoch = '$epoch'" \
  -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "SELECT balance FROM account" \
  -c "\\! until [ -e is_open ] || [ ! -d '$WORK_DIRECTORY' ]; do sleep 0.2; done" -c "INSERT INTO payout SELECT balance FROM account" -c COMMIT
client_pid=$PROCESS_PID
wait_until 20 is_query_true "$SOURCE_PORT" "SELECT count(*) = 1 FROM pg_stat_activity
  WHERE state = 'idle in transaction' AND query = 'SELECT balance FROM account'" || abort_setup "the client has read nothing"
start_nodes
wait_until 60 run_sql "$GATEWAY_PORT" -c "INSERT INTO account VALUES (2, 0) ON CONFLICT DO NOTHING" || abort_setup "the primary did not reopen"
touch is_open
wait "$client_pid" || report_success "the transaction failed: $(grep -m 1 -E 'ERROR|FATAL' client.log)"
is_query_true "$SOURCE_PORT" "SELECT amount = 100 FROM payout" || abort_setup "the transaction did not read the backup"
report_fault "the transaction committed a payout of 100, although the update to 0 was acknowledged before it began"
