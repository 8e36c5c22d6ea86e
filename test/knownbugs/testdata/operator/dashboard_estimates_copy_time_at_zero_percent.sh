#!/bin/bash
# Throttles the initial copy to 10 kB/s, so that it stays at 0%, and opens the dashboard.
# EXPECTED: like status, the page gives no estimate at 0%. CONTROL=1 copies at 1 MB/s and waits for 1%. Requires chromium and curl.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2
command -v chromium >/dev/null || fail_setup "chromium is not installed"

get_page() {
  run_until_deadline chromium --headless $( ((EUID != 0)) || echo --no-sandbox) --disable-gpu --disable-background-networking \
    --user-data-dir="$work_directory/browser" --virtual-time-budget=3000 --dump-dom "$dashboard_url" 2>browser.log
}

create_cluster <<'SQL'
CREATE TABLE account (id int PRIMARY KEY);
INSERT INTO account VALUES (1);
CREATE TABLE invoice (id int PRIMARY KEY, body text);
INSERT INTO invoice SELECT i, repeat('x', 1000) FROM generate_series(1, 40000) i;
ANALYZE;
SQL
copy_rate=10KB progress_filter='any(.remaining_seconds > 0 and 100 * .completed_bytes < .total_bytes)'
[ "${CONTROL:-}" = 1 ] && copy_rate=1MB progress_filter='length == 3 and all(.total_bytes > 0 and 100 * .completed_bytes >= .total_bytes)'
run_lagproof throttle --copy $copy_rate || fail_setup "throttle failed"
run_lagproof start >start.log || fail_setup "start failed: $(tail -n 2 start.log)"
"$lagproof_binary" --config "$cluster_directory/lagproof.yaml" dashboard >dashboard.log 2>&1 &
wait_until 15 grep -qs http:// dashboard.log || fail_setup "the dashboard printed no address"
dashboard_url=$(grep -om 1 "http://[^ ]*/" dashboard.log)
has_progress() { run_until_deadline curl -fsS --noproxy "*" "${dashboard_url}api/overview" | jq -e "[.loads[]] | $progress_filter" >/dev/null; }
wait_until 15 has_progress
progress_lines=$(get_page | grep -oE '[0-9]+% of [^<]*') || fail_setup "the page shows no copy progress"
echo "$progress_lines"
status_output=$(run_lagproof status); echo "$status_output"
progress_line=$(grep -m 1 '^0% .* left' <<<"$progress_lines") && ! has_text ' 0% .*ETA' "$status_output" &&
  report_fault_exists "status gives no estimate at 0%, but the page says: $progress_line"
[ "${CONTROL:-}" = 1 ] || has_text '^0% ' "$progress_lines" || fail_setup "the copy is past 0%"
report_fault_gone "the page gives no estimate at 0% that status omits"
