#!/bin/bash
# On PostgreSQL 17, the application has an ON login event trigger that records each login in a table. CONTROL=1 omits the event trigger.
# EXPECTED: start succeeds, the copy finishes and the copies match.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

[ -x "${LAGPROOF_POSTGRES17_BIN:-}/initdb" ] || fail_setup "LAGPROOF_POSTGRES17_BIN does not name the programs of PostgreSQL 17"
event_trigger="CREATE EVENT TRIGGER record_login ON login EXECUTE FUNCTION record_login();"
[ "${CONTROL:-}" = 1 ] && event_trigger=
create_cluster --postgres-bin "$LAGPROOF_POSTGRES17_BIN" <<SQL
CREATE TABLE login_history (id bigserial PRIMARY KEY, role_name text);
CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS \$\$ BEGIN
  IF NOT pg_is_in_recovery() THEN INSERT INTO public.login_history (role_name) VALUES (session_user); END IF;
END \$\$;
$event_trigger
SQL
capture_lagproof start >/dev/null
[ "$command_status" = 3 ] && finding=$(grep -m 1 record_login <<<"$command_output") && report_fault_exists "start refuses the migration:$finding"
[ "$command_status" = 0 ] || fail_setup "start: $command_output"
run_lagproof verify --timeout 60s >verify.log && report_fault_gone "the initial copy finished and the copies match"
finding=$(get_status_findings | grep -m 1 login_history) || fail_setup "no match for another reason: $(tail -n 2 verify.log)"
report_fault_exists "the copies do not match:${finding:0:260}"
