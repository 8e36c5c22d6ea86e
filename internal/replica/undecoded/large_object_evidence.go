package undecoded

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// A full scan of the primary cannot tell a write from storage damage. So the primary sends what its catalogs show of each
// requested object, and a replica saves its own content unless that proves a write.

const (
	// evidenceOffset is the offset of an item whose values are the evidence. It precedes every chunk.
	evidenceOffset = -1
	// horizonAge exceeds the time for which a visible commit can be missing from an index.
	horizonAge = 10 * time.Second
	// cutoverHorizon is the horizon of a replica that has completed no round since a cutover. No transaction has this ID. The
	// new primary's lagproof.copied_large_object takes the place of a horizon, because it has the state at the cutover.
	cutoverHorizon = 1
)

// evidence describes one key on the primary.
type evidence struct {
	// latestXID is the latest xmin among the object's rows, or 0 if it has no row in pg_largeobject_metadata.
	latestXID uint32
	// hasRemnant is true if such an object still has a row in another catalog, which lo_unlink would have removed.
	hasRemnant bool
	// coversPages is false if the primary's role cannot read pg_largeobject.
	coversPages bool
	// isWrittenSinceCopy is true if latestXID is later than the transaction in which the primary, as a replica, last copied the object.
	isWrittenSinceCopy bool
	// copiedDigest identifies the content that it copied then, and is nil if it copied none.
	copiedDigest []byte
}

// evidenceSQL takes a query for the xmin of each page of the object with the ID key.
const evidenceSQL = `
	SELECT key, coalesce(latest.xid, '0'),
		metadata.xmin IS NULL AND EXISTS (%[1]s UNION ALL SELECT xmin FROM pg_shdepend
			WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid = 'pg_largeobject'::regclass AND objid = key),
		coalesce(age(latest.xid) < age(coalesce(copied.xmin, (SELECT xmin FROM lagproof.large_object_origin))), false), copied.digest
	FROM unnest($1::oid[]) AS key
	LEFT JOIN LATERAL (SELECT xmin FROM pg_largeobject_metadata WHERE oid = key OFFSET 0) AS metadata ON true
	LEFT JOIN LATERAL (SELECT xmin, digest FROM lagproof.copied_large_object WHERE object_id = key OFFSET 0) AS copied ON true
	LEFT JOIN LATERAL (
		SELECT xid FROM (SELECT metadata.xmin UNION ALL %[1]s) AS written (xid)
		WHERE metadata.xmin IS NOT NULL ORDER BY age(xid) LIMIT 1) AS latest ON true`

func readEvidence(ctx context.Context, transaction pgx.Tx, keys []uint64, visit func(item) error) error {
	var read evidence
	if err := transaction.QueryRow(ctx, "SELECT has_table_privilege('pg_largeobject', 'SELECT')").Scan(&read.coversPages); err != nil {
		return err
	}
	pagesSQL := "SELECT '0'::xid WHERE false"
	if read.coversPages {
		pagesSQL = "SELECT xmin FROM pg_largeobject WHERE loid = key"
	}
	var objectID uint32
	rows, _ := transaction.Query(ctx, fmt.Sprintf(evidenceSQL, pagesSQL), convertToObjectIDs(keys))
	_, err := pgx.ForEachRow(rows, []any{&objectID, &read.latestXID, &read.hasRemnant, &read.isWrittenSinceCopy, &read.copiedDigest}, func() error {
		encoded, err := binary.Append(binary.BigEndian.AppendUint32(nil, read.latestXID), binary.BigEndian,
			[]bool{read.hasRemnant, read.coversPages, read.isWrittenSinceCopy})
		if err != nil {
			return err
		}
		return visit(item{Key: uint64(objectID), Offset: evidenceOffset, Values: [][]byte{encoded, read.copiedDigest}})
	})
	if err != nil {
		return fmt.Errorf("read the row versions of large objects: %w", err)
	}
	return nil
}

func decodeEvidence(encoded item) (evidence, error) {
	const encodedSize = 7
	if len(encoded.Values) != 2 || len(encoded.Values[0]) != encodedSize {
		return evidence{}, fmt.Errorf("the evidence of large object %d is malformed", encoded.Key)
	}
	data := encoded.Values[0]
	return evidence{binary.BigEndian.Uint32(data), data[4] != 0, data[5] != 0, data[6] != 0, encoded.Values[1]}, nil
}

// provesWrite reports whether the application has removed or written the object since horizon, which is 0 if unknown.
// own is the replica's digest of the object.
func (e evidence) provesWrite(horizon uint64, own digest) bool {
	switch {
	case e.latestXID == 0:
		return !e.hasRemnant
	case horizon == cutoverHorizon:
		// A digest that differs shows a change on the former primary, whose evidence the new one has examined.
		return e.isWrittenSinceCopy || e.copiedDigest != nil && !bytes.Equal(e.copiedDigest, own.encodeContent())
	}
	return horizon > 0 && int32(e.latestXID-uint32(horizon)) >= 0
}

// isConclusive reports whether the absence of that proof means that there was no write.
func (e evidence) isConclusive(horizon uint64) bool {
	return e.latestXID == 0 || e.coversPages && (horizon > cutoverHorizon || horizon == cutoverHorizon && e.copiedDigest != nil)
}

// horizonClock yields a transaction ID before which every write of the primary is in its index.
type horizonClock struct {
	horizon, next uint64
	nextTime      time.Time
}

// advance follows a refresh, before which no transaction older than oldestXID was running at startTime.
func (h *horizonClock) advance(oldestXID uint64, startTime time.Time) {
	if startTime.Sub(h.nextTime) >= horizonAge {
		h.horizon, h.next, h.nextTime = h.next, oldestXID, startTime
	}
}

// set follows a full scan, which misses no visible commit.
func (h *horizonClock) set(oldestXID uint64) {
	*h = horizonClock{horizon: oldestXID, next: oldestXID, nextTime: time.Now()}
}

// discardSavedSQL deletes what this transaction has saved of the objects $1, which had the primary's content $2, if the new
// content has data that the old lacks. The loss of rows from pg_largeobject only leaves zeros, or an end at a page's boundary.
var discardSavedSQL = fmt.Sprintf(`
	DELETE FROM lagproof.replaced_large_object WHERE replaced_at = now() AND object_id IN (
		SELECT object_id FROM unnest($1::oid[], $2::bytea[]) AS stored (object_id, digest) JOIN lagproof.copied_large_object USING (object_id, digest)
		WHERE EXISTS (
			SELECT FROM lagproof.replaced_large_object AS saved,
				LATERAL (SELECT data || '', lo_get(object_id, byte_offset, %[1]d) OFFSET 0) AS chunk (old_data, new_data),
				CAST(current_setting('block_size')::int / 4 AS int) AS page_size, generate_series(1, length(new_data), page_size) AS start,
				substr(new_data, start, page_size) AS page
			WHERE saved.object_id = stored.object_id AND replaced_at = now() AND page <> substr(old_data, start, page_size)
				AND (btrim(page, '\x00') <> ''
					OR length(new_data) > length(old_data) OR length(page) < page_size AND length(new_data) < length(old_data))))`, chunkSize)
