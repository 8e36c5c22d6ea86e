#!/bin/bash
# pg_hba.conf demands a client certificate of the application's role, which presents a valid one. CONTROL=1 leaves out clientcert. Needs openssl.
# EXPECTED: the role inserts a row through the gateway, as it does on a direct connection.
source "$(dirname "$0")/../lib/own_servers.sh" || exit 2

create_certificate() { openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj "/CN=$1" -keyout "$1.key" -out "$1.crt" "${@:2}"; }
insert_with_certificate() { PGSSLMODE=require PGSSLCERT=billing.crt PGSSLKEY=billing.key insert_invoice "$1"; }

{ create_certificate server && create_certificate billing -addext basicConstraints=CA:FALSE -CA server.crt -CAkey server.key; } >openssl.log 2>&1 ||
  abort_setup "openssl: $(tail -1 openssl.log)"
((EUID != 0)) || chown postgres server.key
certificate_option=clientcert=verify-full; [ "${CONTROL:-}" = 1 ] && certificate_option=
tls_settings=(ssl=on "ssl_cert_file='$PWD/server.crt'" "ssl_key_file='$PWD/server.key'" "ssl_ca_file='$PWD/server.crt'")
create_server source "$SOURCE_PORT" "$POSTGRES15_BIN" "${tls_settings[@]}"
create_server target "$TARGET_PORT" "$POSTGRES15_BIN" "${tls_settings[@]}"
for name in source target; do
  printf '%s\n' "hostssl all billing 127.0.0.0/8 scram-sha-256 $certificate_option" "host all postgres 127.0.0.0/8 scram-sha-256" >$name/pg_hba.conf
done
start_databases
PGSSLCERT=billing.crt PGSSLKEY=billing.key create_invoice_table 1
SOURCE_DSN="postgres://postgres:secret@127.0.0.1:$SOURCE_PORT/app?sslmode=require"
TARGET_DSN="postgres://postgres:secret@127.0.0.1:$TARGET_PORT/app?sslmode=require"
initialize_nodes
start_migration
insert_with_certificate "$SOURCE_PORT" || abort_setup "the source refuses the certificate of billing"
insert_with_certificate "$GATEWAY_PORT" 2>client.log && report_success "the role inserted a row through the gateway"
contains_pattern 'certificate|clientcert' client.log || abort_setup "the insert failed for another reason: $(<client.log)"
report_fault "the source accepts the role's certificate, and the gateway refuses the role"
