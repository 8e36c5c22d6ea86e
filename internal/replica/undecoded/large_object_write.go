package undecoded

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// saveObjectsSQL copies to lagproof.replaced_large_object those of the objects $1 whose digests $2 are not the primary's.
var saveObjectsSQL = fmt.Sprintf(`
	WITH RECURSIVE chunk (object_id, byte_offset, data) AS (
		SELECT object_id, 0::int8, lo_get(object_id, 0, %[1]d) FROM unnest($1::oid[], $2::bytea[]) AS stored (object_id, digest)
		WHERE digest IS DISTINCT FROM (SELECT digest FROM lagproof.copied_large_object WHERE object_id = stored.object_id)
		UNION ALL
		SELECT object_id, byte_offset + %[1]d, lo_get(object_id, byte_offset + %[1]d, %[1]d) FROM chunk WHERE length(data) = %[1]d)
	INSERT INTO lagproof.replaced_large_object (object_id, owner_name, byte_offset, data)
	SELECT object_id, (SELECT pg_get_userbyid(lomowner) FROM pg_largeobject_metadata WHERE oid = object_id), byte_offset, data FROM chunk`,
	chunkSize)

// createObjectsSQL changes the role within the statement, whose privileges are checked at its start. ALTER LARGE OBJECT
// would cost a statement and its event triggers for each object.
const createObjectsSQL = `
	SELECT count(lo_from_bytea(object_id, CASE WHEN set_config('role', owner_name, true) IS NOT NULL THEN data END))
	FROM (SELECT unnest($1::oid[]), unnest($2::text[]), unnest($3::bytea[])) AS input (object_id, owner_name, data)`

// writeItems implements store.
func (o *objectStore) writeItems(ctx context.Context, keys, _ []uint64, fetch fetchFunc) error {
	var isCommitUnknown atomic.Bool
	err := runBatches(ctx, keys, func(ctx context.Context, batch []uint64) error {
		var written *hashedObjects
		err := runOnReplica(ctx, o.pool, func(transaction pgx.Tx) (err error) {
			written, err = o.replaceObjects(ctx, transaction, batch, fetch)
			return err
		})
		if err != nil {
			isCommitUnknown.CompareAndSwap(false, written != nil && !errors.Is(err, errNotReplica))
			return err
		}
		for _, key := range batch {
			if _, isStored := written.digests[key]; !isStored {
				written.digests[key] = digest{}
			}
		}
		o.index.update(written.digests, false)
		if o.tracker != nil {
			o.tracker.recordLocations(written.locations)
		}
		return nil
	})
	o.isTracked = o.isTracked && !isCommitUnknown.Load()
	return err
}

// replaceObjects removes the objects of keys, creates those that fetch returns, and reads them back.
func (o *objectStore) replaceObjects(
	ctx context.Context, transaction pgx.Tx, keys []uint64, fetch fetchFunc,
) (*hashedObjects, error) {
	var xid uint64
	if _, err := transaction.Exec(ctx, indexedPlanSQL); err != nil {
		return nil, err
	}
	if err := transaction.QueryRow(ctx, "SELECT pg_current_xact_id()::text::int8").Scan(&xid); err != nil {
		return nil, err
	}
	if o.tracker != nil {
		o.tracker.ignoreTransaction(xid)
	}
	stored, err := hashObjects(ctx, transaction, keys)
	if err != nil {
		return nil, err
	}
	// inconclusive has the saved objects whose new content can still show a write.
	inconclusive := map[uint64]digest{}
	if err := fetch(ctx, keys, func(items []item) error {
		chunkIndex := slices.IndexFunc(items, func(fetched item) bool { return fetched.Offset != evidenceOffset })
		if chunkIndex < 0 {
			chunkIndex = len(items)
		}
		if err := o.removeObjects(ctx, transaction, items[:chunkIndex], stored.digests, inconclusive); err != nil {
			return err
		}
		return createObjects(ctx, transaction, items[chunkIndex:])
	}); err != nil {
		return nil, err
	}
	written, err := hashObjects(ctx, transaction, keys)
	if err != nil {
		return nil, err
	}
	batch := &pgx.Batch{}
	unchangedKeys := slices.DeleteFunc(slices.Collect(maps.Keys(stored.digests)), func(key uint64) bool {
		return !bytes.Equal(stored.digests[key].encodeContent(), written.digests[key].encodeContent())
	})
	if len(unchangedKeys) > 0 {
		batch.Queue("DELETE FROM lagproof.replaced_large_object WHERE replaced_at = now() AND object_id = ANY ($1)", convertToObjectIDs(unchangedKeys))
	}
	if objectIDs, digests := encodeDigests(inconclusive); len(objectIDs) > 0 {
		batch.Queue(discardSavedSQL, objectIDs, digests)
	}
	batch.Queue("DELETE FROM lagproof.copied_large_object WHERE object_id = ANY ($1)", convertToObjectIDs(keys))
	if err := transaction.SendBatch(ctx, batch).Close(); err != nil {
		return nil, fmt.Errorf("discard the saved content of written large objects: %w", err)
	}
	if err := recordCopiedObjects(ctx, transaction, written.digests); err != nil {
		return nil, err
	}
	return &written, nil
}

// removeObjects unlinks those of stored that have one of evidenceItems. It first saves each that has changed since it was
// copied, or whose evidence proves no write on the primary.
func (o *objectStore) removeObjects(
	ctx context.Context, transaction pgx.Tx, evidenceItems []item, stored, inconclusive map[uint64]digest,
) error {
	var objectIDs []uint32
	var digests [][]byte
	for _, encoded := range evidenceItems {
		primary, err := decodeEvidence(encoded)
		own, isStored := stored[encoded.Key]
		switch {
		case err != nil:
			return err
		case !isStored:
			continue
		case primary.provesWrite(o.followedHorizon, own):
			digests = append(digests, own.encodeContent())
		case primary.isConclusive(o.followedHorizon):
			digests = append(digests, []byte{})
		default:
			digests, inconclusive[encoded.Key] = append(digests, []byte{}), own
		}
		objectIDs = append(objectIDs, uint32(encoded.Key))
	}
	if len(objectIDs) == 0 {
		return nil
	}
	batch := &pgx.Batch{}
	batch.Queue(saveObjectsSQL, objectIDs, digests)
	batch.Queue("SELECT count(lo_unlink(object_id)) FROM unnest($1::oid[]) AS object_id", objectIDs)
	if err := transaction.SendBatch(ctx, batch).Close(); err != nil {
		return fmt.Errorf("remove large objects: %w", err)
	}
	return nil
}

func recordCopiedObjects(ctx context.Context, transaction pgx.Tx, copied map[uint64]digest) error {
	objectIDs, digests := encodeDigests(copied)
	_, err := transaction.Exec(ctx, "INSERT INTO lagproof.copied_large_object SELECT unnest($1::oid[]), unnest($2::bytea[])",
		objectIDs, digests)
	if err != nil {
		return fmt.Errorf("write lagproof.copied_large_object: %w", err)
	}
	return nil
}

func encodeDigests(digests map[uint64]digest) (objectIDs []uint32, contentDigests [][]byte) {
	keys := slices.Sorted(maps.Keys(digests))
	for _, key := range keys {
		contentDigests = append(contentDigests, digests[key].encodeContent())
	}
	return convertToObjectIDs(keys), contentDigests
}

// privileges are the owner and valueGrants that some objects share.
type privileges struct{ owner, grants string }

func createObjects(ctx context.Context, transaction pgx.Tx, items []item) error {
	var objectIDs []uint32
	var owners []string
	var contents [][]byte
	var comments strings.Builder
	groups := map[privileges][]uint32{}
	laterChunks := &pgx.Batch{}
	for _, chunk := range items {
		objectID := uint32(chunk.Key)
		switch {
		case chunk.Offset > 0 && len(chunk.Values) > valueData:
			laterChunks.Queue("SELECT lo_put($1, $2, coalesce($3::bytea, ''))", objectID, chunk.Offset, chunk.Values[valueData])
		case len(chunk.Values) == objectValueCount:
			shared := privileges{string(chunk.Values[valueOwner]), string(chunk.Values[valueGrants])}
			objectIDs, owners = append(objectIDs, objectID), append(owners, shared.owner)
			contents, groups[shared] = append(contents, chunk.Values[valueData]), append(groups[shared], objectID)
			if comment := chunk.Values[valueComment]; comment != nil {
				fmt.Fprintf(&comments, "COMMENT ON LARGE OBJECT %d IS %s;", objectID, postgres.QuoteLiteral(string(comment)))
			}
		default:
			return fmt.Errorf("large object %d has %d values at offset %d", objectID, len(chunk.Values), chunk.Offset)
		}
	}
	batch := &pgx.Batch{}
	// Version 18 applies the owner's default privileges to a new object.
	var defaultGrantees []string
	if len(objectIDs) > 0 {
		batch.Queue(createObjectsSQL, objectIDs, owners, contents)
		batch.Queue("SET LOCAL ROLE NONE")
		batch.Queue(`
			SELECT array_agg(DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
			FROM pg_default_acl, aclexplode(defaclacl || acldefault('L', defaclrole)) WHERE defaclobjtype = 'L'`,
		).QueryRow(func(row pgx.Row) error { return row.Scan(&defaultGrantees) })
	}
	batch.QueuedQueries = append(batch.QueuedQueries, laterChunks.QueuedQueries...)
	if err := transaction.SendBatch(ctx, batch).Close(); err != nil {
		return fmt.Errorf("create large objects: %w", err)
	}
	script := comments.String()
	for shared, objectIDs := range groups {
		statements, err := shared.formatStatements(objectIDs, defaultGrantees)
		if err != nil {
			return err
		}
		script += statements
	}
	if script == "" {
		return nil
	}
	if _, err := transaction.Exec(ctx, script); err != nil {
		return fmt.Errorf("set the privileges and comments of large objects: %w", err)
	}
	return nil
}

// formatStatements returns the statements that give the privileges to new objects, which defaultGrantees may have some on.
func (p privileges) formatStatements(objectIDs []uint32, defaultGrantees []string) (string, error) {
	if p.grants == "" && len(defaultGrantees) == 0 {
		return "", nil
	}
	grants := []grant{{Grantor: p.owner, Grantee: p.owner, Privilege: "ALL"}}
	if p.grants != "" {
		if err := json.Unmarshal([]byte(p.grants), &grants); err != nil {
			return "", fmt.Errorf("decode the grants of large object %d: %w", objectIDs[0], err)
		}
	}
	objects := "LARGE OBJECT " + tablesql.Join(objectIDs, ",", func(_ int, objectID uint32) string { return fmt.Sprint(objectID) })
	owner := postgres.QuoteIdentifier(p.owner)
	script, role := "SET LOCAL ROLE "+owner+";", p.owner
	// Most objects keep their owner's privileges, and each statement writes every object.
	ownGrants := []grant{{p.owner, p.owner, "SELECT", false}, {p.owner, p.owner, "UPDATE", false}}
	if len(defaultGrantees) == 0 && slices.Contains(grants, ownGrants[0]) && slices.Contains(grants, ownGrants[1]) {
		grants = slices.DeleteFunc(grants, func(entry grant) bool { return slices.Contains(ownGrants, entry) })
	} else {
		script += fmt.Sprintf("REVOKE ALL ON %s FROM %s;", objects, strings.Join(append(slices.Clone(defaultGrantees), owner), ", "))
	}
	// A grant follows the one that gave its grantor the grant option.
	type grantOption struct{ role, privilege string }
	options := map[grantOption]bool{}
	for len(grants) > 0 {
		index := slices.IndexFunc(grants, func(entry grant) bool {
			return entry.Grantor == p.owner || options[grantOption{entry.Grantor, entry.Privilege}]
		})
		if index < 0 {
			return "", fmt.Errorf("role %s has granted a privilege on large object %d without a grant option", grants[0].Grantor, objectIDs[0])
		}
		next, grantee := grants[index], "PUBLIC"
		if !slices.Contains([]string{"SELECT", "UPDATE", "ALL"}, next.Privilege) {
			return "", fmt.Errorf("large object %d has the unknown privilege %q", objectIDs[0], next.Privilege)
		}
		if next.Grantee != "" {
			grantee = postgres.QuoteIdentifier(next.Grantee)
		}
		if next.IsGrantable {
			grantee, options[grantOption{next.Grantee, next.Privilege}] = grantee+" WITH GRANT OPTION", true
		}
		if next.Grantor != role {
			script, role = script+"SET LOCAL ROLE "+postgres.QuoteIdentifier(next.Grantor)+";", next.Grantor
		}
		script += fmt.Sprintf("GRANT %s ON %s TO %s;", next.Privilege, objects, grantee)
		grants = slices.Delete(grants, index, index+1)
	}
	return script + "SET LOCAL ROLE NONE;", nil
}
