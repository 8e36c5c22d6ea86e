package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
)

var corruptionFormats = []string{
	"UPDATE shipment SET weight_kg = weight_kg + 1 WHERE id = %d",
	"UPDATE shipment SET origin = destination || '?' WHERE id = %d",
	"DELETE FROM shipment WHERE id = %d",
	"INSERT INTO shipment VALUES (%[1]d + 16e9, 'extra %[1]d', '', '', '', 0) ON CONFLICT DO NOTHING",
	"UPDATE invoice SET paid_at = CASE WHEN paid_at IS NULL THEN now() END WHERE shipment_id = %d",
	"DELETE FROM invoice WHERE shipment_id = %d",
	"UPDATE document SET content = reverse(content) WHERE shipment_id = %d",
	"DELETE FROM document WHERE shipment_id = %d",
	"DELETE FROM scan_event WHERE shipment_id = %d",
}

// corruptReplica changes a few hot or cold rows directly on a streaming copy. A copy that is down stays intact.
func (r *run) corruptReplica(ctx context.Context) {
	shard := chooseItem(r.random, r.endpoints.Shards...)
	site := chooseItem(r.random, r.getCutoverTarget(), "cloud-b", "cloud-c")
	statements := []string{"SELECT 1 / count(*) FROM lagproof.position WHERE state = 'streaming'"}
	for range 1 + r.random.IntN(3) {
		candidateCount := chooseItem(r.random, 3, shipmentCount/history.CorruptibleModulus)
		shipmentID := r.random.IntN(candidateCount)*history.CorruptibleModulus + history.CorruptibleRemainder
		statements = append(statements, fmt.Sprintf(chooseItem(r.random, corruptionFormats...), shipmentID))
	}
	r.corruptCopy(ctx, shard, site, statements...)
}

// corruptCopy runs statements in one transaction behind the fence. If that commits, it returns the last one's rows.
func (r *run) corruptCopy(ctx context.Context, shard devcluster.ShardEndpoints, site string, statements ...string) noteSet {
	const prefixSQL = "SET lagproof.bypass_fence = on; SET session_replication_role = replica; " + history.LabelCorruptionSQL + "; "
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	var results []*pgconn.Result
	connection, err := pgconn.Connect(ctx, shard.Copies[site].DSN)
	if err == nil {
		results, err = connection.Exec(ctx, prefixSQL+strings.Join(statements, "; ")).ReadAll()
		_ = connection.Close(ctx)
	}
	r.logf("corruption of %s at %s: %q: error %v", shard.Name, site, statements, err)
	notes := noteSet{}
	if err == nil {
		for _, row := range results[len(results)-1].Rows {
			notes[string(row[0])] = true
		}
	}
	return notes
}
