#!/bin/bash
# Drains the named workloads and SEED_COUNT generated ones with BINARY and with a subscription, both from undecoded WAL.
# The last line has the worst and the median ratio. Further arguments go to the benchmark, such as -scale 2 or
# -test.bench 'Workload/seed'.
set -euo pipefail
if [ $# -lt 3 ]; then
  echo "usage: $0 BINARY FIRST_SEED SEED_COUNT [FLAG]..." >&2
  exit 2
fi
LAGPROOF_BINARY=$(realpath -e "$1")
export LAGPROOF_BINARY
cd "$(dirname "$0")"
output_path=$(mktemp)
trap 'rm -f "$output_path"' EXIT
go test -run '^$' -bench '^BenchmarkWorkload$' -benchtime 1x -timeout 0 -first-seed "$2" -seeds "$3" "${@:4}" | tee "$output_path"
grep -E '^[0-9]+ workloads: ' "$output_path"
