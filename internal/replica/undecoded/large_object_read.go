package undecoded

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/pg/walscan"
)

// chunkSize is the most that one call of lo_get reads. It is part of the definition of a digest.
const chunkSize = 1 << 20

// The values of an item of a large object. Only the first chunk has more than its data.
const (
	valueData = iota
	valueOwner
	valueGrants
	valueComment
	objectValueCount
)

// grant is an element of the JSON array in valueGrants. That value is NULL if the object has the default privileges.
type grant struct {
	Grantor string `json:"grantor"`
	// Grantee is empty for PUBLIC.
	Grantee     string `json:"grantee"`
	Privilege   string `json:"privilege"`
	IsGrantable bool   `json:"is_grantable"`
}

// firstChunksSQL reads the objects $1. If $2 is true, it returns a chunk's hash in place of its data.
var firstChunksSQL = fmt.Sprintf(`
	SELECT object.oid, object.ctid, length(data), CASE WHEN $2 THEN sha256(data) ELSE data END, pg_get_userbyid(lomowner)::text,
		CASE WHEN lomacl <> acldefault('L', lomowner) THEN (
			SELECT coalesce(json_agg(entry ORDER BY convert_to(entry::text, 'UTF8')), '[]')::text FROM (
				SELECT pg_get_userbyid(grantor) AS grantor, CASE grantee WHEN 0 THEN '' ELSE pg_get_userbyid(grantee) END AS grantee,
					privilege_type AS privilege, is_grantable
				FROM aclexplode(CASE WHEN cardinality(lomacl) > 0 THEN lomacl END)) AS entry) END,
		(SELECT description FROM pg_description WHERE objoid = object.oid AND classoid = 'pg_largeobject'::regclass)
	FROM (SELECT oid, ctid, lomowner, lomacl, lo_get(oid, 0, %d) AS data FROM pg_largeobject_metadata WHERE oid = ANY ($1) OFFSET 0) AS object`,
	chunkSize)

var laterChunkSQL = fmt.Sprintf(`
	SELECT length(data), CASE WHEN $2 THEN sha256(data) ELSE data END FROM (SELECT lo_get($1, $3, %d) AS data OFFSET 0) AS chunk`, chunkSize)

// chunk is a part of a large object. Only the first has a location, which is that of the row of pg_largeobject_metadata.
type chunk struct {
	item
	length   int
	location walscan.RowLocation
}

// readChunks visits the chunks of each object of keys that exists, in the order of their offsets. With isHashed, the
// data of a chunk is its hash. The transaction must have one snapshot, or be the objects' only writer.
func readChunks(ctx context.Context, transaction pgx.Tx, keys []uint64, isHashed bool, visit func(chunk) error) error {
	var longKeys []uint64
	var objectID uint32
	var location pgtype.TID
	var length int
	var values [objectValueCount][]byte
	rows, _ := transaction.Query(ctx, firstChunksSQL, convertToObjectIDs(keys), isHashed)
	_, err := pgx.ForEachRow(rows, []any{
		&objectID, &location, &length, &values[valueData], &values[valueOwner], &values[valueGrants], &values[valueComment],
	}, func() error {
		if length == chunkSize {
			longKeys = append(longKeys, uint64(objectID))
		}
		return visit(chunk{item{Key: uint64(objectID), Values: slices.Clone(values[:])}, length, convertToLocation(location)})
	})
	for _, key := range longKeys {
		for offset, length := int64(chunkSize), chunkSize; err == nil && length == chunkSize; offset += chunkSize {
			var data []byte
			if err = transaction.QueryRow(ctx, laterChunkSQL, uint32(key), isHashed, offset).Scan(&length, &data); err == nil {
				err = visit(chunk{item: item{Key: key, Offset: offset, Values: [][]byte{data}}, length: length})
			}
		}
	}
	if err != nil {
		return fmt.Errorf("read large objects: %w", err)
	}
	return nil
}

// hashedObjects describes the objects that exist among some keys.
type hashedObjects struct {
	digests   map[uint64]digest
	locations map[walscan.RowLocation]uint32
	byteCount int
}

func hashObjects(ctx context.Context, transaction pgx.Tx, keys []uint64) (hashedObjects, error) {
	result := hashedObjects{digests: map[uint64]digest{}, locations: map[walscan.RowLocation]uint32{}}
	openHashes := map[uint64]hash.Hash{}
	err := readChunks(ctx, transaction, keys, true, func(read chunk) error {
		content, metadataHash := openHashes[read.Key], result.digests[read.Key][2]
		if read.Offset == 0 {
			encodedKey := binary.BigEndian.AppendUint64(nil, read.Key)
			content = sha256.New()
			content.Write(encodedKey)
			metadataHash = newDigest(hashValues(encodedKey, read.Values[valueOwner:]), 0)[0]
			result.locations[read.location] = uint32(read.Key)
		}
		if read.length == chunkSize {
			openHashes[read.Key] = content
		}
		content.Write(read.Values[valueData])
		result.digests[read.Key] = newDigest([sha256.Size]byte(content.Sum(nil)), metadataHash)
		result.byteCount += read.length
		return nil
	})
	return result, err
}

// hashValues hashes prefix and values. A nil value differs from an empty one.
func hashValues(prefix []byte, values [][]byte) [sha256.Size]byte {
	for _, value := range values {
		if value == nil {
			prefix = append(prefix, 0)
		} else {
			prefix = append(binary.AppendUvarint(prefix, uint64(len(value))+1), value...)
		}
	}
	return sha256.Sum256(prefix)
}

// readItems implements store.
func (o *objectStore) readItems(ctx context.Context, keys []uint64, visit func(item) error) error {
	return o.runInSnapshot(ctx, func(transaction pgx.Tx) error {
		if err := readEvidence(ctx, transaction, keys, visit); err != nil {
			return err
		}
		return readChunks(ctx, transaction, keys, false, func(read chunk) error { return visit(read.item) })
	})
}

func (o *objectStore) runInSnapshot(ctx context.Context, read func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, o.pool, pgx.TxOptions{BeginQuery: "BEGIN ISOLATION LEVEL REPEATABLE READ;" + indexedPlanSQL}, read)
}

// indexedPlanSQL keeps the planner from scanning a catalog whose statistics precede its growth.
const indexedPlanSQL = "SET LOCAL enable_seqscan = off; SET LOCAL plan_cache_mode = force_generic_plan"

func convertToObjectIDs(keys []uint64) []uint32 {
	objectIDs := make([]uint32, len(keys))
	for index, key := range keys {
		objectIDs[index] = uint32(key)
	}
	return objectIDs
}

func convertToLocation(tid pgtype.TID) walscan.RowLocation {
	return walscan.RowLocation(tid.BlockNumber)<<16 | walscan.RowLocation(tid.OffsetNumber)
}

func convertToTID(location walscan.RowLocation) pgtype.TID {
	return pgtype.TID{BlockNumber: uint32(location >> 16), OffsetNumber: uint16(location), Valid: true}
}
