#!/bin/bash
# Pauses every coordinator node for 21 s, twice the longest sample interval, resumes them, and opens the dashboard.
# EXPECTED: the lag plot has a gap where there are no samples. CONTROL=1 pauses no node. Requires chromium and curl.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2
command -v chromium >/dev/null || fail_setup "chromium is not installed"

get_history() { run_until_deadline curl -fsS --noproxy "*" "${dashboard_url}api/history?window=1h"; }
has_history() { get_history | jq -e "$1" >/dev/null; }
get_page() {
  run_until_deadline chromium --headless $( ((EUID != 0)) || echo --no-sandbox) --disable-gpu --disable-background-networking \
    --user-data-dir="$work_directory/browser" --virtual-time-budget=3000 --dump-dom "$dashboard_url" 2>browser.log
}
inject_coordinator_fault() { for site in onprem cloud-a cloud-b cloud-c; do inject_fault "$1" $site-coordinator; done; }

create_cluster <<<'CREATE TABLE invoice (id int PRIMARY KEY);'
run_lagproof start >start.log || fail_setup "start failed: $(tail -n 2 start.log)"
"$lagproof_binary" --config "$cluster_directory/lagproof.yaml" dashboard >dashboard.log 2>&1 &
wait_until 15 grep -qs http:// dashboard.log || fail_setup "the dashboard printed no address"
dashboard_url=$(grep -om 1 "http://[^ ]*/" dashboard.log)
wait_until 20 has_history 'map(select(.lag_seconds["cloud-a"] != null)) | length >= 2' || fail_setup "the history has no lag of cloud-a"
if [ "${CONTROL:-}" != 1 ]; then
  inject_coordinator_fault pause
  sleep 21
  inject_coordinator_fault resume
fi
wait_until 20 has_history ".[-1].time[:19] >= \"$(date -u +%FT%T)\"" || fail_setup "sampling did not resume"
get_page >page.html
# Prints the duration of the longest line segment of the lag plot, in seconds.
segment_seconds=$(python3 - <<'PYTHON'
import re
plot = re.search(r'<svg[^>]*aria-label="Lag".*?</svg>', open("page.html").read(), re.S)[0]
labels = [(float(x), int(hours) * 3600 + int(minutes) * 60 + int(seconds))
          for x, hours, minutes, seconds in re.findall(r'<text x="([\d.]+)"[^>]*>(\d+):(\d+):(\d+)<', plot)]
seconds_per_unit = (labels[-1][1] - labels[0][1]) % 86400 / (labels[-1][0] - labels[0][0])
points = re.findall(r"([ML])([\d.]+),", plot)
print(round(seconds_per_unit * max([0] + [float(end[1]) - float(start[1]) for start, end in zip(points, points[1:]) if end[0] == "L"])))
PYTHON
) || fail_setup "the page has no lag plot"
[ "$segment_seconds" -ge 19 ] && report_fault_exists "the lag plot draws a solid line across $segment_seconds s without samples"
report_fault_gone "the longest line segment of the lag plot spans $segment_seconds s"
