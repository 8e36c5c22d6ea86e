#!/bin/bash
# During a migration between two servers of version 16, pg_upgrade one copy to 18. A table without a key has a stored generated column.
# COPY=target (default) upgrades the replica; COPY=source upgrades both. Needs LAGPROOF_POSTGRES16_BIN.
# EXPECTED: the application's UPDATE succeeds, and the copies match.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

# upgrade_server NAME BIN_DIRECTORY runs pg_upgrade on a server of create_server, and starts it on the same port.
upgrade_server() {
  local checksum_option=
  [ "$2" != "$POSTGRES18_BIN" ] || checksum_option=--no-data-checksums
  stop_server "$1"
  mv "$1" "$1.old"
  run_as_server_owner "$2/initdb" -N -D "$1" -E UTF8 --locale=C -A scram-sha-256 -U postgres --pwfile=password $checksum_option >/dev/null || abort_setup initdb
  grep -E '^(port|listen_addresses|unix_socket_directories|wal_level|max_slot_wal_keep_size|shared_buffers)=' "$1.old/postgresql.conf" >>"$1/postgresql.conf"
  run_as_server_owner "$2/pg_upgrade" -N -b "$(get_bin_directory "$1")" -B "$2" -d "$1.old" -D "$1" -p "$STANDBY_PORT" -P "$STANDBY_PORT" >pg_upgrade.log 2>&1 ||
    abort_setup "pg_upgrade: $(tail -5 pg_upgrade.log)"
  echo "$2" >"$1.bin_directory"
  start_server "$1"
}

postgres16_bin=${LAGPROOF_POSTGRES16_BIN:?}
# The control's table has a primary key.
key_clause=; [ "${CONTROL:-0}" != 1 ] || key_clause="PRIMARY KEY"
create_databases "$postgres16_bin" "$postgres16_bin"
run_setup_sql "$SOURCE_PORT" -c "CREATE TABLE charge (id int $key_clause, net int, gross int GENERATED ALWAYS AS (net * 2) STORED)" -c "INSERT INTO charge VALUES (1, 1)"
initialize_nodes
start_migration
wait_for_preconditions
upgrade_server target "$POSTGRES18_BIN"
[ "${COPY:-target}" != source ] || upgrade_server source "$POSTGRES18_BIN"

wait_until 20 run_sql "$GATEWAY_PORT" -c "UPDATE charge SET net = 5" ||
  report_fault "for 20 s the primary refuses the application's UPDATE: $(run_sql "$GATEWAY_PORT" -c "UPDATE charge SET net = 5" 2>&1)"
wait_for_match 25 && report_success "the update succeeds, and the copies match"
contains_pattern 42P10 verify.log >/dev/null || abort_setup "no match for another reason: $(tail -3 verify.log)"
report_fault "apply has stopped: $(contains_pattern 42P10 verify.log | head -1)"
