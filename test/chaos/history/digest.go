package history

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A row may be corrupted on purpose only if its shipment identifier has this remainder.
const (
	CorruptibleModulus   = 16
	CorruptibleRemainder = 3
)

// CreateChargeTableSQL adds a table that Digest covers and the load does not write.
const CreateChargeTableSQL = `CREATE TABLE charge (
	id bigint PRIMARY KEY, shipment_id bigint NOT NULL, code bigint NOT NULL UNIQUE, amount bigint NOT NULL, note text NOT NULL);`

// freightColumns lists each table's columns in their stored order. The first is the primary key.
var freightColumns = map[string][]string{
	"public.shipment": {
		"id", "tracking_number", "origin", "destination", "status", "weight_kg", "scan_count", "updated_at",
	},
	"public.scan_event": {"id", "request_id", "shipment_id", "terminal_id", "status", "scanned_at"},
	"public.invoice":    {"id", "shipment_id", "amount", "currency", "paid_at"},
	"public.document":   {"id", "shipment_id", "revision", "content"},
	"public.charge":     {"id", "shipment_id", "code", "amount", "note"},
}

// row maps a column to its text. A NULL column is absent.
type row map[string]string

func getShipmentColumn(table string) string {
	if table == "public.shipment" {
		return "id"
	}
	return "shipment_id"
}

// computeDigest returns the digest of one row. Digests are added modulo 2^64. snapshotSQL computes the same.
func computeDigest(table string, values row) Digest {
	text := []string{table}
	for _, column := range freightColumns[table] {
		if value, isPresent := values[column]; isPresent {
			text = append(text, "'"+value+"'")
		} else {
			text = append(text, "NULL")
		}
	}
	sum := md5.Sum([]byte(strings.Join(text, ",")))
	digest := Digest{All: binary.BigEndian.Uint64(sum[:])}
	shipmentID, _ := strconv.Atoi(values[getShipmentColumn(table)])
	if shipmentID%CorruptibleModulus != CorruptibleRemainder {
		digest.Intact = digest.All
	}
	return digest
}

var snapshotSQL = buildSnapshotSQL()

func buildSnapshotSQL() string {
	var selects []string
	for table, columns := range freightColumns {
		selects = append(selects, fmt.Sprintf(
			"SELECT ('x' || md5(format('%s%s', %s)))::bit(64)::bigint, %s %% %d <> %d FROM %[1]s",
			table, strings.Repeat(",%L", len(columns)), strings.Join(columns, ", "),
			getShipmentColumn(table), CorruptibleModulus, CorruptibleRemainder))
	}
	return `WITH row_digest (digest, is_intact) AS MATERIALIZED (` + strings.Join(selects, " UNION ALL ") + `),
		total AS (SELECT coalesce(sum(digest + modulus) % min(modulus), 0) AS all_rows,
		                 coalesce(sum(digest + modulus) FILTER (WHERE is_intact) % min(modulus), 0) AS intact_rows
		          FROM row_digest, (VALUES (18446744073709551616)) AS m (modulus))
		SELECT state, position IS NOT NULL, coalesce(position, applied_position), generation, all_rows::text, intact_rows::text
		FROM lagproof.position, total`
}

// ReadSnapshot returns a copy's position and the digest of its stored rows, from one snapshot.
func ReadSnapshot(ctx context.Context, connection *pgx.Conn) (position PositionRow, digest Digest, err error) {
	var all, intact string
	err = connection.QueryRow(ctx, snapshotSQL).Scan(&position.State, &position.IsReported, &position.Position,
		&position.Generation, &all, &intact)
	if err == nil {
		_, err = fmt.Sscan(all+" "+intact, &digest.All, &digest.Intact)
	}
	return position, digest, err
}
