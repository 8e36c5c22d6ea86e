#!/bin/bash
# On the source, lagproof's role has the documented grants and is no superuser, so it has no event triggers. An administrator drops
# the publication of lagproof that has table invoice. CONTROL=1 uses a superuser.
# EXPECTED: the drop is refused, or the gateway acknowledges a write after it.
source "$(dirname "$0")/../lib/replication_steps.sh" || exit 2

create_databases "$POSTGRES15_BIN" "$POSTGRES15_BIN"
create_invoice_table 1
[ "${CONTROL:-}" = 1 ] || restrict_source_role
initialize_nodes --set gateway.queue_timeout=5s
start_migration
publication_name=$(run_sql "$SOURCE_PORT" -c "SELECT pubname FROM pg_publication_tables WHERE tablename = 'invoice'")
if ! run_sql "$SOURCE_PORT" -c "DROP PUBLICATION $publication_name" 2>client.log; then
  contains_pattern 'lagproof requires it' client.log || abort_setup "$(<client.log)"
  require_later_write_on_target
  report_success "the drop is refused"
fi
# An empty publication is created again within 7 s.
deadline=$((SECONDS + 20))
while ((SECONDS < deadline)); do
  insert_invoice "$GATEWAY_PORT" 2>client.log && report_success "the gateway acknowledges a write after the drop of $publication_name"
  sleep 1
done
contains_pattern 'publication' client.log || abort_setup "$(<client.log)"
report_fault "20 s after the drop of $publication_name, the gateway acknowledges no write"
