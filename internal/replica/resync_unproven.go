package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// ProvenTablesEndpoint returns, on the primary's agent, those tables of the request for which the WAL has shown every change
// since its position.
const ProvenTablesEndpoint rpc.Endpoint[ProvenTablesRequest, []change.TableName] = "/replica/proven-tables"

// ProvenTablesRequest is the request of ProvenTablesEndpoint.
type ProvenTablesRequest struct {
	Position change.Position    `json:"position"`
	Tables   []change.TableName `json:"tables"`
}

const (
	// replacedRowsSQL omits the rows that a reload has recorded itself.
	replacedRowsSQL = `
		SELECT start.position, last_quarantine_id IS NULL, table_schema, table_name, min(id), max(id), count(*)
		FROM lagproof.resync_start AS start
		JOIN lagproof.quarantine AS saved ON saved.position >= start.position AND reason NOT IN ('rejected', 'preserved', 'reload')
		WHERE id > (SELECT coalesce(last_quarantine_id, 0) FROM lagproof.resync_start) GROUP BY 1, 2, 3, 4`
	recordUnprovenSQL = `
		INSERT INTO lagproof.unproven_rows (table_schema, table_name, first_id, last_id, row_count) VALUES ($1, $2, $3, $4, $5)
		ON CONFLICT ON CONSTRAINT unproven_rows_pkey DO UPDATE SET last_id = $4, row_count = $5, created_at = excluded.created_at`
)

// replacedRows describes the rows of one table that a resync has moved to the quarantine.
type replacedRows struct {
	table                     change.TableName
	firstID, lastID, rowCount int64
}

// recordUnprovenRows adds to lagproof.unproven_rows the replaced rows of each table for which the primary has no proof. A
// copy without a ResyncStart records none, because its rows are evidence of nothing.
func (s *Service) recordUnprovenRows(ctx context.Context, conn *pgx.Conn) error {
	var request ProvenTablesRequest
	var isOfEarlierRelease bool
	rows, _ := conn.Query(ctx, replacedRowsSQL)
	groups, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (group replacedRows, err error) {
		err = row.Scan(&request.Position, &isOfEarlierRelease,
			&group.table.Schema, &group.table.Table, &group.firstID, &group.lastID, &group.rowCount)
		request.Tables = append(request.Tables, group.table)
		return group, err
	})
	if err != nil || len(groups) == 0 {
		return err
	}
	state, _ := s.env.Topology.Get()
	primary, _ := s.env.Config.FindAgent(s.env.Node.Shard, state.PrimarySite)
	provenTables, err := ProvenTablesEndpoint.Call(ctx, s.env.Client, primary, request)
	if err != nil {
		return fmt.Errorf("ask the primary which replaced rows the gap wrote: %w", err)
	}
	var batch pgx.Batch
	for _, group := range groups {
		// An earlier release did not record which of its gaps lacked WAL.
		if isOfEarlierRelease || !slices.Contains(provenTables, group.table) {
			batch.Queue(recordUnprovenSQL, group.table.Schema, group.table.Table, group.firstID, group.lastID, group.rowCount)
		}
	}
	return conn.SendBatch(ctx, &batch).Close()
}
