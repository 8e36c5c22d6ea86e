#!/bin/bash
# Transaction mode, one schema per tenant. A shared PL/pgSQL function declares a variable as invoice.amount%TYPE; yen have no decimals, and euros
# two. Each tenant's client calls it in a transaction that begins with SET LOCAL search_path. CONTROL=1 leaves out the call of the first tenant.
# EXPECTED: the second tenant stores 12.34, as on a direct connection.
source "$(dirname "$0")/../lib/local_cluster.sh" || exit 2

create_cluster --set gateway.pool_mode=transaction <<'SQL'
CREATE ROLE terminal LOGIN PASSWORD 'terminal';
CREATE SCHEMA japan; CREATE TABLE japan.invoice (id serial PRIMARY KEY, amount numeric(12, 0));
CREATE SCHEMA france; CREATE TABLE france.invoice (id serial PRIMARY KEY, amount numeric(12, 2));
GRANT ALL ON SCHEMA japan, france TO terminal;
GRANT ALL ON ALL TABLES IN SCHEMA japan, france TO terminal; GRANT ALL ON ALL SEQUENCES IN SCHEMA japan, france TO terminal;
SET check_function_bodies = off;
CREATE FUNCTION public.add_invoice(price numeric) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE total invoice.amount%TYPE := price;
BEGIN INSERT INTO invoice (amount) VALUES (total) RETURNING amount INTO price; RETURN price; END $$;
SQL
start_migration
run_client_program "$(get_role_endpoint onprem gateway terminal terminal)" "$(get_role_endpoint onprem dsn terminal terminal)" <<'PYTHON'
import os, sys, time
from gateway_client import Client, report_fault_exists, report_fault_gone


def add_invoice(client, schema, price):
    client.require_query('BEGIN')
    client.require_query(f'SET LOCAL search_path = {schema}, public')
    amount = client.require_query(f'SELECT add_invoice({price})')[0]
    client.require_query('COMMIT')
    time.sleep(0.2)
    return amount


def add_invoices(dsn):
    """Return the distinct amounts of the second tenant. The calls repeat, because the pool may assign different backends."""
    japan, france = Client(dsn), Client(dsn)
    amounts = set()
    for _ in range(5):
        if os.environ.get('CONTROL') != '1':
            add_invoice(japan, 'japan', 1500)
        amounts.add(add_invoice(france, 'france', 12.34))
    return amounts


if (amounts := add_invoices(sys.argv[2])) != {'12.34'}:
    sys.exit(f'a direct connection stored {amounts}')
if wrong_amounts := add_invoices(sys.argv[1]) - {'12.34'}:
    report_fault_exists(f"an invoice of 12.34 was stored as {min(wrong_amounts)}, with the variable type of another client's schema")
report_fault_gone('every invoice was stored as 12.34')
PYTHON
