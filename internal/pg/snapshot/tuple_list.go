package snapshot

import (
	"fmt"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// maxListedPageCount bounds the server's memory for the list of FormatPageCondition, at about 200 MB.
const maxListedPageCount = 32 << 10

// FormatPageCondition returns a clause that may follow a condition on the ctid range tuples, and selects no other rows.
// It is empty unless the server would scan the whole table for that range: PostgreSQL 13 can only look up a list of
// ctids, so the clause lists every one that the range's pages can hold.
func (r *Reader) FormatPageCondition(tuples Range) string {
	firstPage, lastPage := int64(tuples.Start/TupleIDsPerPage), int64(tuples.End/TupleIDsPerPage)
	if dialect.GetVersion(r.conn.PgConn()).CanScanTupleRanges() || tuples == WholeTable {
		return ""
	}
	if tuples.End < EndOfTable && lastPage-firstPage > maxListedPageCount ||
		min(lastPage, r.table.PageCount)-firstPage > maxListedPageCount {
		return ""
	}
	// The size is read after the snapshot was taken, so it covers every visible row. A page has a header of 24 bytes, and
	// a row takes at least 28.
	return fmt.Sprintf(` AND ctid = ANY (ARRAY(
		SELECT pg_catalog.concat('(', page, ',', item, ')')::pg_catalog.tid
		FROM CAST(pg_catalog.current_setting('block_size') AS integer) AS block_size,
			pg_catalog.generate_series(%d, least(%d, pg_catalog.pg_relation_size(%s) / block_size)) AS page,
			pg_catalog.generate_series(1, (block_size - 24) / 28) AS item))`,
		firstPage, lastPage, postgres.QuoteLiteral(r.table.Name.SQL()))
}
