#!/bin/bash
# The primary loses a page of team and a page of member, whose rows refer to each other. The operator runs the advised
# `repair --from cloud-a`. CONTROL=1 omits one of the two foreign keys.
# EXPECTED: the repair restores both rows.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

cycle_statement='ALTER TABLE team ADD FOREIGN KEY (leader_id) REFERENCES member;'
[ "${CONTROL:-}" = 1 ] && cycle_statement=
create_cluster <<SQL
CREATE TABLE team (id int PRIMARY KEY, leader_id int);
CREATE TABLE member (id int PRIMARY KEY, team_id int REFERENCES team);
INSERT INTO team VALUES (1, 10);
INSERT INTO member VALUES (10, 1);
$cycle_statement
SQL
start_migration
require_sql onprem dsn 'VACUUM FREEZE' "SELECT pg_relation_filepath('member')"
member_file=$(get_endpoint onprem data_directory)/$sql_output
sleep 3; run_lagproof scrub >/dev/null || fail_setup "scrub"
stop_database_for_damage onprem team
zero_page "$relation_file" 0; zero_page "$member_file" 0
inject_fault start onprem-0 --only database
wait_until 60 is_sql_result 0 onprem gateway 'SELECT count(*) FROM team' || fail_setup "the team is not lost"
has_damage() { run_lagproof scrub --site onprem >/dev/null; [ $? = 1 ]; }
wait_until 40 has_damage || fail_setup "the scrub found no damage"
sleep 3
capture_lagproof repair --from cloud-a --timeout 30s
require_sql onprem dsn 'SELECT count(*) FROM team JOIN member ON member.id = leader_id'
[ "$sql_output" = 1 ] && report_fault_gone "both rows are restored"
report_fault_exists "the primary still lacks the rows; repair exits with status $command_status"
