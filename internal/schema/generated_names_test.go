package schema_test

import (
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// PostgreSQL clones a table's indexes in the order of their OIDs. The source creates each pair below against the order
// of the names, in which a dump restores it, so the target generates the two names of each pair the other way round.
func TestClonedIndexesGetThePrimarysNames(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `
			CREATE TABLE invoice (id int, state text, code int, total int, due timestamptz) PARTITION BY RANGE (id);
			CREATE INDEX open_invoice ON invoice (id) WHERE state = 'open';
			CREATE INDEX late_invoice ON invoice (id) WHERE due < '2020-02-03 04:05+06';
			CREATE INDEX second_code ON invoice (code);
			CREATE INDEX first_code ON invoice (code);
			ALTER TABLE invoice ADD CONSTRAINT immediate_total UNIQUE (id, total);
			ALTER TABLE invoice ADD CONSTRAINT deferred_total UNIQUE (id, total) DEFERRABLE;
			CREATE TABLE item (code int);
			CREATE UNIQUE INDEX unique_code ON item (code);
			CREATE INDEX plain_code ON item (code);
			CREATE INDEX hashed_code ON item USING hash (code);
			CREATE INDEX commented_code ON item (code);
			COMMENT ON INDEX commented_code IS 'differs only in its comment'`, version)
		m.transferSchema(t)
		m.replicateDDL(t, `SET timezone = 'Asia/Tokyo'; SET datestyle = German;
			CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES FROM (1) TO (10);
			CREATE TABLE invoice_2 (LIKE invoice);
			ALTER TABLE invoice ATTACH PARTITION invoice_2 FOR VALUES FROM (10) TO (20);
			CREATE TABLE item_copy (LIKE item INCLUDING ALL)`)
		m.requireEqualSchemas(t)
	})
}
