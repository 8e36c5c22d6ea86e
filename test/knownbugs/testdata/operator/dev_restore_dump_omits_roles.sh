#!/bin/bash
# `dev fault restore-dump` seeds a target from a source whose table is granted to a role.
# EXPECTED: the seed is restored, and `start --adopt` accepts it (docs/local-cluster.md). CONTROL=1 leaves out the grant.
source "$(dirname "$0")/../lib/local_cluster.sh"
grant_sql='GRANT SELECT ON item TO reader;'; [ "${CONTROL:-0}" = 1 ] && grant_sql=
create_cluster <<<"CREATE ROLE reader; CREATE TABLE item (id int PRIMARY KEY); $grant_sql"
fault_output=$(run_until_deadline "$lagproof_binary" dev fault --dir "$cluster_directory" restore-dump cloud-b-0 onprem 2>&1); fault_status=$?
capture_lagproof start --adopt
[ $fault_status = 0 ] && [ $command_status = 0 ] && report_fault_gone "the seed is restored and adopted"
has_text 'role "reader" does not exist' "$fault_output" || fail_setup "restore-dump exited with status $fault_status and start with $command_status: $fault_output"
report_fault_exists "restore-dump fails on the missing role, and start then exits with $command_status"
