#!/usr/bin/env bash
# Installs what is missing: PostgreSQL and, with the argument "test", the other programs that the tests run.
set -euo pipefail

tools_directory=${LAGPROOF_TOOLS_DIRECTORY:?run this script through make}

has_command() { command -v "$1" >/dev/null; }

install_debian_packages() {
  (($# > 0)) || return 0
  has_command apt-get || { echo "setup: install these programs and run make again: $*" >&2; exit 1; }
  local -a as_root=(env DEBIAN_FRONTEND=noninteractive)
  ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -y -qq --no-install-recommends "$@"
}

declare -a packages=()
if [[ -z ${LAGPROOF_POSTGRES_BIN:-} ]] && ! has_command initdb && ! compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null; then
  packages+=(postgresql)
fi
if [[ ${1:-} != test ]]; then
  install_debian_packages "${packages[@]}"
  exit
fi

for requirement in gcc:build-essential patroni:patroni promtool:prometheus chromium:chromium pgbouncer:pgbouncer faketime:faketime jq:jq curl:curl nsenter:util-linux python3:python3 npm:npm javac:default-jdk-headless; do
  PATH=$PATH:/usr/sbin has_command "${requirement%:*}" || packages+=("${requirement#*:}")
done
[[ -e /usr/share/java/postgresql.jar ]] || packages+=(libpostgresql-jdbc-java)
[[ -e /usr/lib/python3/dist-packages/asyncpg ]] || packages+=(python3-asyncpg)
[[ -e /usr/lib/python3/dist-packages/etcd ]] || packages+=(python3-etcd)
if [[ -d /usr/lib/postgresql/15 ]]; then
  [[ -e /usr/share/postgresql/15/extension/pg_cron.control ]] || packages+=(postgresql-15-cron)
  [[ -e /usr/share/postgresql/15/extension/pg_partman.control ]] || packages+=(postgresql-15-partman)
fi
install_debian_packages "${packages[@]}"

for major_version in 13 14 16 17 18; do
  variable=LAGPROOF_POSTGRES${major_version}_BIN
  if [[ -x ${!variable}/initdb ]]; then
    continue
  elif has_command micromamba; then
    micromamba create --yes --quiet --prefix "$tools_directory/postgresql-$major_version" --channel conda-forge "postgresql=$major_version"
  else
    echo "setup: tests on PostgreSQL $major_version will be skipped; install micromamba or set $variable" >&2
  fi
done

has_command golangci-lint || GOBIN=$tools_directory/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.12.2
