package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// The order-entry workload has the tables, the five transactions and the mix of TPC-C, with fewer columns and rows, and
// without its rollbacks and remote warehouses. Each client has its own warehouse, so none waits for a lock.

const orderEntrySchemaSQL = `
CREATE TABLE warehouse (w int PRIMARY KEY, tax numeric, ytd numeric, address text);
CREATE TABLE district (w int, d int, tax numeric, ytd numeric, next_order int, address text, PRIMARY KEY (w, d));
CREATE TABLE customer (w int, d int, c int, balance numeric, payment_count int, data text, PRIMARY KEY (w, d, c));
CREATE TABLE history (id bigserial PRIMARY KEY, w int, d int, c int, amount numeric, paid_at timestamptz);
CREATE TABLE item (i int PRIMARY KEY, price numeric, name text);
CREATE TABLE stock (w int, i int, quantity int, ytd int, data text, PRIMARY KEY (w, i));
CREATE TABLE orders (w int, d int, o int, c int, entered_at timestamptz, carrier int, PRIMARY KEY (w, d, o));
CREATE INDEX ON orders (w, d, c, o);
CREATE TABLE new_order (w int, d int, o int, PRIMARY KEY (w, d, o));
CREATE TABLE order_line (w int, d int, o int, line int, i int, amount numeric, delivered_at timestamptz, PRIMARY KEY (w, d, o, line));
INSERT INTO warehouse SELECT w, 0.1, 0, md5(w::text) FROM generate_series(0, %d) AS w;
INSERT INTO district SELECT w, d, 0.1, 0, 301, address FROM warehouse, generate_series(1, 10) AS d;
INSERT INTO customer SELECT w, d, c, 0, 0, repeat(md5(c::text), 12) FROM district, generate_series(1, 300) AS c;
INSERT INTO item SELECT i, 1 + i %% 100, md5(i::text) FROM generate_series(1, 10000) AS i;
INSERT INTO stock SELECT w, i, 10 + i %% 91, 0, repeat(name, 8) FROM warehouse, item;
INSERT INTO orders SELECT w, d, c, c, now(), NULL FROM customer;
INSERT INTO new_order SELECT w, d, o FROM orders;
INSERT INTO order_line SELECT w, d, o, line, o * line, 10, NULL FROM orders, generate_series(1, 10) AS line;`

// orderEntryTransactions are pgbench scripts. Each has its own copy of a repeated part, in which %[1]d counts from 1 to 10.
var orderEntryTransactions = []struct {
	weight                int
	first, repeated, last string
}{
	{45, `SELECT tax, balance FROM warehouse JOIN customer USING (w) WHERE w = :client_id AND d = :d AND c = :c;
		UPDATE district SET next_order = next_order + 1 WHERE w = :client_id AND d = :d RETURNING next_order - 1 AS o \gset
		INSERT INTO orders VALUES (:client_id, :d, :o, :c, now(), NULL);
		INSERT INTO new_order VALUES (:client_id, :d, :o);`, `
		\set i permute(random_exponential(0, 9999, 4), 10000) + 1
		SELECT price, name FROM item WHERE i = :i;
		SELECT quantity, data FROM stock WHERE w = :client_id AND i = :i FOR UPDATE;
		UPDATE stock SET quantity = 10 + (quantity + 76) %% 91, ytd = ytd + 5 WHERE w = :client_id AND i = :i;
		INSERT INTO order_line VALUES (:client_id, :d, :o, %[1]d, :i, 10, NULL);`, ""},
	{43, `UPDATE warehouse SET ytd = ytd + 10 WHERE w = :client_id;
		SELECT address FROM warehouse WHERE w = :client_id;
		UPDATE district SET ytd = ytd + 10 WHERE w = :client_id AND d = :d;
		SELECT address FROM district WHERE w = :client_id AND d = :d;
		SELECT balance, data FROM customer WHERE w = :client_id AND d = :d AND c = :c FOR UPDATE;
		UPDATE customer SET balance = balance - 10, payment_count = payment_count + 1 WHERE w = :client_id AND d = :d AND c = :c;`, "",
		"INSERT INTO history VALUES (DEFAULT, :client_id, :d, :c, 10, now());"},
	{4, `SELECT balance FROM customer WHERE w = :client_id AND d = :d AND c = :c;
		SELECT max(o) AS o FROM orders WHERE w = :client_id AND d = :d AND c = :c \gset`, "",
		"SELECT * FROM order_line WHERE w = :client_id AND d = :d AND o = :o;"},
	{4, "", `
		SELECT coalesce(min(o), 0) AS o FROM new_order WHERE w = :client_id AND d = %[1]d \gset
		DELETE FROM new_order WHERE w = :client_id AND d = %[1]d AND o = :o;
		UPDATE orders SET carrier = 1 WHERE w = :client_id AND d = %[1]d AND o = :o;
		UPDATE order_line SET delivered_at = now() WHERE w = :client_id AND d = %[1]d AND o = :o;
		SELECT sum(amount) FROM order_line WHERE w = :client_id AND d = %[1]d AND o = :o;
		UPDATE customer SET balance = balance + 100 WHERE w = :client_id AND d = %[1]d AND c = :c;`, ""},
	{4, `SELECT next_order - 20 AS o FROM district WHERE w = :client_id AND d = :d \gset`, "",
		`SELECT count(*) FROM stock WHERE w = :client_id AND quantity < 15
			AND i = ANY (ARRAY(SELECT i FROM order_line WHERE w = :client_id AND d = :d AND o >= :o));`},
}

func newOrderEntryWorkload() interactiveWorkload {
	setUp := func(f *fixture) { f.execute(fmt.Sprintf(orderEntrySchemaSQL, backlogClientCount-1)) }
	return interactiveWorkload{application{name: "order-entry", setUp: setUp}, func(f *fixture) func() {
		arguments := []string{
			"--no-vacuum", "--protocol=prepared", "--random-seed=1", "--jobs=4", fmt.Sprint("--client=", backlogClientCount),
			fmt.Sprint("--transactions=", scaleCount(40_000)/backlogClientCount),
		}
		for _, transaction := range orderEntryTransactions {
			lines := []string{`\set d random(1, 10)`, `\set c random(1, 300)`, "BEGIN;", transaction.first}
			for number := 1; number <= 10 && transaction.repeated != ""; number++ {
				lines = append(lines, fmt.Sprintf(transaction.repeated, number))
			}
			path := filepath.Join(f.b.TempDir(), "transaction.sql")
			require.NoError(f.b, os.WriteFile(path, []byte(strings.Join(append(lines, transaction.last, "COMMIT;"), "\n")), 0o600))
			arguments = append(arguments, fmt.Sprint("--file=", path, "@", transaction.weight))
		}
		return func() { f.runPostgresProgram("pgbench", append(arguments, f.sourceDSN)...) }
	}}
}
