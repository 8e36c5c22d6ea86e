#!/bin/bash
# The target has the documented non-superuser grants. The source has an object that only a superuser can create:
# OBJECT=extension (default; pg_stat_statements), event_trigger or leakproof_function.
# EXPECTED: check or start names the object ("An object, extension or collation that a target cannot create"), or the copies match.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

case ${OBJECT:-extension} in
  extension) pattern=pg_stat_statements statement="CREATE EXTENSION pg_stat_statements" ;;
  event_trigger) pattern=audit_ddl statement="SET ROLE billing; CREATE FUNCTION audit_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
    RESET ROLE; CREATE EVENT TRIGGER audit_ddl ON ddl_command_end EXECUTE FUNCTION audit_ddl()" ;;
  *) pattern=get_one statement="CREATE FUNCTION get_one() RETURNS int LEAKPROOF RETURN 1; ALTER FUNCTION get_one OWNER TO billing" ;;
esac
create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 100
[ "${CONTROL:-0}" = 1 ] || run_setup_sql "$SOURCE_PORT" -c "$statement"
run_setup_sql "$TARGET_PORT" -c "CREATE ROLE migrator LOGIN PASSWORD 'secret' REPLICATION CREATEROLE" -c "ALTER DATABASE app OWNER TO migrator" \
  -c "GRANT SET ON PARAMETER session_replication_role TO migrator" -c "GRANT pg_read_all_stats TO migrator"
TARGET_DSN=postgres://migrator:secret@127.0.0.1:$TARGET_PORT/app
initialize_nodes
run_start "$pattern"
contains_pattern "$pattern" start.log && report_success "start warns about the object"
wait_for_match 12 && report_success "the copies match"
contains_pattern 42501 verify.log >/dev/null || abort_setup "no match for another reason: $(tail -3 verify.log)"
report_fault "start exits with 0 without naming the object, and the copy never begins: $(grep -m 1 42501 verify.log)"
