#!/bin/bash
# The cutover hooks for PgBouncer; see docs/pooler.md.
# Usage: pgbouncer-hook.sh pause|resume CONSOLE_URL
#        pgbouncer-hook.sh switch CONSOLE_URL CONFIGURATION_DIRECTORY
set -euo pipefail
declare -r action=${1:?expected pause, switch or resume} console_url=${2:?expected the URL of the admin console}

run_command() { psql --no-psqlrc --quiet --no-password --dbname "$console_url" --command "$1" 2>&1; }

# run_repeatable_command COMMAND TEXT accepts an error with TEXT, by which PgBouncer says that COMMAND has had its effect.
run_repeatable_command() {
  local output
  output=$(run_command "$1") || [[ $output == *"$2"* ]] || { echo "$output"; exit 1; }
}

case $action in
  pause) run_command PAUSE ;;
  switch)
    declare -r path=${3:?expected the directory of the SITE.ini files}/$LAGPROOF_PRIMARY_SITE.ini
    run_command "SET conffile = '${path//\'/\'\'}'"
    run_command RELOAD
    ;;
  resume) run_repeatable_command RESUME "not paused" ;;
  *) echo "unknown action $action; expected pause, switch or resume"; exit 2 ;;
esac
