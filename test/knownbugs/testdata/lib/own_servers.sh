# shellcheck shell=bash
# Functions for the reproductions that create their own PostgreSQL servers. Usage of such a script: SCRIPT BINARY.
# Exit status: 0 if the fault is gone, 1 if it exists, 2 if the set-up failed. The last output line states the result.
# Sourcing this file reserves a port range and enters a temporary directory, which is removed on exit.
# Every server has the database "app" and the role "postgres"; every password is "secret".
# Environment: LAGPROOF_POSTGRES15_BIN, LAGPROOF_POSTGRES18_BIN, TMPDIR.
set -u
exec 2>&1

POSTGRES15_BIN=${LAGPROOF_POSTGRES15_BIN:-/usr/lib/postgresql/15/bin}
POSTGRES18_BIN=${LAGPROOF_POSTGRES18_BIN:-}
TIME_LIMIT_SECONDS=215
PORTS_PER_RANGE=32
EXIT_REFUSED=3
BACKGROUND_PIDS=()
NODE_PID=
WORK_DIRECTORY=
RESULT_STATUS=2
RESULT_MESSAGE="SET-UP FAILED: the script ended before it had a result"

unset PGPORT PGOPTIONS PGPASSFILE PGSERVICE PGSSLMODE PGHOSTADDR PGTZ PGDATESTYLE
export PGHOST=127.0.0.1 PGUSER=postgres PGPASSWORD=secret PGDATABASE=app PGCONNECT_TIMEOUT=15 GOMAXPROCS=2 LC_ALL=C

# Results. These functions exit, so do not call them in a subshell or a pipeline.

abort_setup() { RESULT_STATUS=2 RESULT_MESSAGE="SET-UP FAILED: $*"; exit; }
report_fault() { check_time_limit; RESULT_STATUS=1 RESULT_MESSAGE="FAULT: $*"; exit; }
report_success() { check_time_limit; RESULT_STATUS=0 RESULT_MESSAGE="OK: $*"; exit; }
check_time_limit() { ((SECONDS < TIME_LIMIT_SECONDS)) || abort_setup "the time limit of $TIME_LIMIT_SECONDS s was exceeded"; }

clean_up() {
  trap '' INT TERM HUP
  if [ -n "$WORK_DIRECTORY" ]; then
    reset_environment
    cd / && rm -rf "$WORK_DIRECTORY"
  fi
  echo "${RESULT_MESSAGE//$'\n'/ }"
  exit "$RESULT_STATUS"
}

# reset_environment stops every process of this script and empties the working directory. The port range stays reserved.
reset_environment() {
  local pid pid_file
  for pid in "${BACKGROUND_PIDS[@]}"; do stop_process "$pid"; done
  BACKGROUND_PIDS=()
  stop_nodes
  for pid_file in "$WORK_DIRECTORY"/*/postmaster.pid; do
    [ -f "$pid_file" ] && stop_server "$(basename "$(dirname "$pid_file")")" immediate
  done
  find "$WORK_DIRECTORY" -mindepth 1 -delete
}

# Processes

# run_with_timeout SECONDS COMMAND... also ends COMMAND at TIME_LIMIT_SECONDS. The exit status of a timeout is 124.
run_with_timeout() {
  local timeout_seconds=$1 remaining_seconds=$((TIME_LIMIT_SECONDS - SECONDS))
  shift
  ((remaining_seconds > 0)) || return 124
  timeout --foreground --kill-after 3 $((timeout_seconds < remaining_seconds ? timeout_seconds : remaining_seconds)) "$@"
}

# wait_until SECONDS COMMAND... repeats COMMAND, without output, until it succeeds.
wait_until() {
  local deadline=$((SECONDS + $1))
  shift
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline && SECONDS < TIME_LIMIT_SECONDS)) || return 1
    sleep 0.3
  done
}

# start_process LOG_FILE PROGRAM [ARGUMENT...] starts PROGRAM in the background and sets PROCESS_PID.
start_process() {
  "${@:2}" >"$1" 2>&1 &
  PROCESS_PID=$!
  BACKGROUND_PIDS+=("$PROCESS_PID")
}

is_job_running() { jobs -pr | grep -qx "$1"; }

# stop_process PID ends a background job of this shell, with SIGKILL after 10 s.
stop_process() {
  local deadline=$((SECONDS + 10))
  is_job_running "$1" && kill "$1"
  while is_job_running "$1"; do
    ((SECONDS < deadline)) || kill -KILL "$1"
    sleep 0.1
  done
  wait "$1"
} 2>/dev/null

run_as_server_owner() { if ((EUID == 0)); then runuser -u postgres -- "$@"; else "$@"; fi; }

# contains_pattern PATTERN FILE... prints the first lines that match the extended regular expression, ignoring case.
contains_pattern() {
  local matching_lines
  matching_lines=$(grep -hiE -m 3 -- "$@") || return 1
  cut -c1-400 <<<"$matching_lines"
}

# PostgreSQL

# run_sql PORT [PSQL_ARGUMENT...]
run_sql() { run_with_timeout "${SQL_TIMEOUT_SECONDS:-90}" "$POSTGRES15_BIN/psql" -XAtq -v ON_ERROR_STOP=1 -p "$@"; }
# run_setup_sql PORT [PSQL_ARGUMENT...] discards the rows and treats an error as a set-up failure.
run_setup_sql() { run_sql "$@" >/dev/null 2>sql_error.log || abort_setup "psql -p $*: $(head -2 sql_error.log)"; }
# is_query_true PORT QUERY
is_query_true() { [ "$(run_sql "$1" -c "$2")" = t ]; }

# create_server NAME PORT BIN_DIRECTORY [SETTING...] creates the data directory NAME. The server logs to NAME.log.
create_server() {
  local name=$1 port=$2 bin_directory=$3
  shift 3
  [ -x "$bin_directory/initdb" ] || abort_setup "$bin_directory/initdb does not exist; set LAGPROOF_POSTGRES15_BIN or LAGPROOF_POSTGRES18_BIN"
  echo secret >password && chmod 644 password
  run_as_server_owner "$bin_directory/initdb" -N -D "$name" -E UTF8 --locale=C -A scram-sha-256 -U postgres --pwfile=password >initdb.log 2>&1 ||
    abort_setup "initdb $name: $(tail -2 initdb.log)"
  printf '%s\n' "port=$port" "listen_addresses='127.0.0.1'" "unix_socket_directories=''" "log_line_prefix='%m [%p] %b: '" \
    wal_level=logical max_slot_wal_keep_size=1GB shared_buffers=32MB "$@" >>"$name/postgresql.conf"
  echo "$bin_directory" >"$name.bin_directory"
}

get_bin_directory() { cat "$WORK_DIRECTORY/$1.bin_directory"; }

start_server() {
  run_as_server_owner "$(get_bin_directory "$1")/pg_ctl" -D "$1" -l "$WORK_DIRECTORY/$1.log" -w start >/dev/null 2>&1 ||
    abort_setup "start server $1: $(tail -3 "$1.log")"
}

# stop_server NAME [SHUTDOWN_MODE]
stop_server() { run_as_server_owner "$(get_bin_directory "$1")/pg_ctl" -D "$WORK_DIRECTORY/$1" -m "${2:-fast}" -t 30 -w stop >/dev/null 2>&1; }

# prepend_hba_rule NAME RULE does not reload the server.
prepend_hba_rule() {
  local existing_rules
  existing_rules=$(cat "$1/pg_hba.conf")
  printf '%s\n' "$2" "$existing_rules" >"$1/pg_hba.conf"
}

# start_databases [CREATE_DATABASE_OPTIONS_OF_TARGET] starts the servers "source" and "target" and creates the database on each.
start_databases() {
  start_server source
  start_server target
  run_setup_sql "$SOURCE_PORT" -d postgres -c "CREATE DATABASE app"
  run_setup_sql "$TARGET_PORT" -d postgres -c "CREATE DATABASE app ${1:-}"
}

# create_databases SOURCE_BIN_DIRECTORY TARGET_BIN_DIRECTORY creates and starts both servers with the default settings.
create_databases() {
  create_server source "$SOURCE_PORT" "$1"
  create_server target "$TARGET_PORT" "$2"
  start_databases
}

# restrict_target_role gives the target's role "postgres" the privileges of a managed service: no SUPERUSER, no access to pg_authid.
restrict_target_role() {
  run_setup_sql "$TARGET_PORT" -d postgres -c "CREATE ROLE provider_admin SUPERUSER LOGIN PASSWORD 'secret'" -c "DROP DATABASE app"
  run_setup_sql "$TARGET_PORT" -d postgres -U provider_admin -c "ALTER ROLE postgres RENAME TO provider_bootstrap" \
    -c "CREATE ROLE postgres LOGIN CREATEDB CREATEROLE REPLICATION PASSWORD 'secret'" \
    -c "GRANT pg_monitor, pg_signal_backend TO postgres WITH ADMIN OPTION" -c "GRANT SET ON PARAMETER session_replication_role TO postgres"
  run_setup_sql "$TARGET_PORT" -d postgres -c "CREATE DATABASE app"
}

# create_invoice_table [ROW_COUNT] creates, on the source, the role "billing", which owns the database and the table "invoice".
create_invoice_table() {
  run_setup_sql "$SOURCE_PORT" -c "CREATE ROLE billing LOGIN PASSWORD 'secret'" -c "ALTER DATABASE app OWNER TO billing"
  run_setup_sql "$SOURCE_PORT" -U billing -c "CREATE TABLE invoice (id serial PRIMARY KEY, amount numeric NOT NULL DEFAULT 0, state text)" \
    -c "INSERT INTO invoice (amount, state) SELECT 10, repeat('x', 100) FROM generate_series(1, ${1:-1000})"
}

# insert_invoice PORT [PSQL_ARGUMENT...] inserts one row on a new connection of the role "billing".
insert_invoice() { SQL_TIMEOUT_SECONDS=20 run_sql "$@" -U billing -c "INSERT INTO invoice DEFAULT VALUES"; }

# count_invoice_rows_read PORT. An idle backend can delay its statistics by 10 s; see wait_for_statistics.
count_invoice_rows_read() { run_sql "$1" -c "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'invoice'"; }
wait_for_statistics() { sleep 12; }

# lagproof. The source is the site "onprem", and the target is the site "cloud-a".

run_lagproof() { run_with_timeout 120 "$LAGPROOF" "$@"; }

# initialize_nodes [INIT_ARGUMENT...] runs "init" and starts the nodes. SOURCE_DSN and TARGET_DSN override the connection strings.
initialize_nodes() {
  run_lagproof init --source "${SOURCE_DSN:-postgres://postgres:secret@127.0.0.1:$SOURCE_PORT/app}" \
    --target "${TARGET_DSN:-postgres://postgres:secret@127.0.0.1:$TARGET_PORT/app}" --durability single_disk \
    --first-port $((FIRST_PORT + 3)) --set "schema.pg_dump=$(get_bin_directory source)/pg_dump" "$@" >init.log 2>&1 ||
    abort_setup "lagproof init: $(tail -2 init.log)"
  GATEWAY_PORT=$(sed -n 's/.*gateway_address: .*:\([0-9]*\).*/\1/p' lagproof.yaml | head -1)
  start_nodes || abort_setup "the gateway on port $GATEWAY_PORT accepts no connection: $(tail -2 nodes.log)"
}

start_nodes() {
  "$LAGPROOF" node --all >nodes.log 2>&1 &
  NODE_PID=$!
  wait_until 30 run_sql "$GATEWAY_PORT" -c "SELECT 1"
}

stop_nodes() {
  [ -z "$NODE_PID" ] || stop_process "$NODE_PID"
  NODE_PID=
}

# remove_warnings FILE prints the output of a command without its warnings, which do not cause a refusal.
remove_warnings() {
  awk '/^Warnings:/ { in_section = 1 } /^$/ { in_section = 0 } /^[^ ]/ { in_warning = tolower($0) ~ /^warning/ } !in_section && !in_warning' "$1"
}

# is_refusal_for PATTERN EXIT_STATUS FILE: the command was refused, and its output, apart from warnings, matches PATTERN.
is_refusal_for() { [ -n "$1" ] && [ "$2" = "$EXIT_REFUSED" ] && remove_warnings "$3" | contains_pattern "$1"; }

# run_start [CAUSE_PATTERN] logs to start.log. A refusal that matches CAUSE_PATTERN is a success; another failure is a set-up failure.
run_start() {
  run_lagproof start >start.log 2>&1 && return
  is_refusal_for "${1:-}" $? start.log && report_success "start refuses the migration and names the cause"
  abort_setup "lagproof start: $(tail -5 start.log)"
}

# wait_for_match [SECONDS] logs to verify.log and returns the exit status of "verify".
wait_for_match() { run_lagproof verify --timeout "${1:-60}s" >verify.log 2>&1; }
require_match() { wait_for_match "$@" || abort_setup "lagproof verify: $(tail -3 verify.log)"; }

# start_migration [CAUSE_PATTERN] is run_start followed by the first match.
start_migration() {
  run_start "$@"
  require_match 90
}

# run_cutover SITE CAUSE_PATTERN [ARGUMENT...] logs to cutover.log, and treats a failure as run_start does.
run_cutover() {
  run_lagproof cutover --to "$1" --timeout 30s "${@:3}" >cutover.log 2>&1 && return
  is_refusal_for "$2" $? cutover.log && report_success "the cutover to site $1 is refused with the cause named, and the primary is unchanged"
  abort_setup "lagproof cutover --to $1 ${*:3}: $(tail -3 cutover.log)"
}

# wait_for_preconditions [CAUSE_PATTERN] waits until a dry run of the cutover to the target passes.
wait_for_preconditions() { run_cutover cloud-a "${1:-}" --dry-run; }

# save_status writes the output of "status" to status.log, its blockers to blockers.log, and its blockers and warnings to findings.log.
save_status() {
  run_lagproof status --all >status.log 2>&1 || abort_setup "lagproof status: $(tail -3 status.log)"
  sed -n '/^Blockers:/,/^$/p' status.log >blockers.log
  sed -n '/^\(Blockers\|Warnings\):/,/^$/p' status.log >findings.log
}

# Initialization

# is_port_range_free FIRST_PORT: no TCP socket of this host uses a port of the range.
is_port_range_free() {
  local hexadecimal_port
  for hexadecimal_port in $(awk 'FNR > 1 { sub(/.*:/, "", $2); print $2 }' /proc/net/tcp /proc/net/tcp6 2>/dev/null | sort -u); do
    ((16#$hexadecimal_port >= $1 && 16#$hexadecimal_port < $1 + PORTS_PER_RANGE)) && return 1
  done
  return 0
}

# reserve_port_range sets FIRST_PORT and WORK_DIRECTORY. The directory is named after the range, so mkdir is the lock.
# The ranges lie below the ephemeral ports and below the ports that lagproof selects by itself.
reserve_port_range() {
  local range_index directory
  for range_index in $(shuf -i 0-59); do
    FIRST_PORT=$((3400 + range_index * PORTS_PER_RANGE))
    directory=$(realpath -m "${TMPDIR:-/var/tmp}/lagproof-reproduction.$FIRST_PORT")
    if is_port_range_free "$FIRST_PORT" && mkdir -m 700 "$directory" 2>/dev/null; then
      WORK_DIRECTORY=$directory
      return
    fi
  done
  abort_setup "no range of $PORTS_PER_RANGE ports is free, or ${TMPDIR:-/var/tmp} is not writable"
}

trap clean_up EXIT
trap 'abort_setup "interrupted by a signal"' INT TERM HUP
[ -f "${1:-}" ] && [ -x "$1" ] || abort_setup "usage: ${0##*/} BINARY, where BINARY is the path of the lagproof executable"
LAGPROOF=$(realpath "$1")
INITIAL_DIRECTORY=$PWD
reserve_port_range
SOURCE_PORT=$FIRST_PORT TARGET_PORT=$((FIRST_PORT + 1)) STANDBY_PORT=$((FIRST_PORT + 2))
((EUID != 0)) || chown postgres "$WORK_DIRECTORY" || abort_setup "root runs the servers as the user postgres, which does not exist"
cd "$WORK_DIRECTORY" || abort_setup "cannot enter $WORK_DIRECTORY"
