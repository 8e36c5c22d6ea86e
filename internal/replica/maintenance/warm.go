package maintenance

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// WarmEndpoint reads into a replica's shared buffers what the primary keeps in its own, for at most the requested time.
const WarmEndpoint rpc.Endpoint[time.Duration, WarmResponse] = "/maintenance/warm"

// prewarmSQL takes the function that reads a relation, and the relationNames as $1.
const prewarmSQL = `
	SELECT count(%s(part_oid::regclass, 'buffer'::text, 'main'::text, NULL::bigint, NULL::bigint))
	FROM jsonb_to_recordset($1) AS requested (schema text, name text, part text)
	JOIN pg_class ON oid = to_regclass(quote_ident(schema) || '.' || quote_ident(name)), LATERAL (SELECT CASE part
		WHEN 'main' THEN oid WHEN 'toast' THEN reltoastrelid
		ELSE (SELECT min(indexrelid) FROM pg_index WHERE indrelid = reltoastrelid) END) AS selected (part_oid)
	WHERE part_oid <> 0 AND has_table_privilege(part_oid, 'SELECT')`

// WarmResponse is the response of WarmEndpoint.
type WarmResponse struct {
	// ByteCount is the size of the primary's pages whose counterparts were read.
	ByteCount int64 `json:"byte_count"`
	// IsIncomplete is true if the time ran out.
	IsIncomplete bool `json:"is_incomplete"`
}

func (f *Follower) warmCache(ctx context.Context, timeout time.Duration) (response WarmResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var bufferCount, pageSize int64
	err = f.pool.QueryRow(ctx, "SELECT setting::bigint, current_setting('block_size')::bigint FROM pg_settings WHERE name = 'shared_buffers'").
		Scan(&bufferCount, &pageSize)
	if err != nil {
		return response, fmt.Errorf("read shared_buffers: %w", err)
	}
	state, _ := f.env.Topology.Get()
	primary, _ := f.env.Config.FindAgent(f.env.Node.Shard, state.PrimarySite)
	group, groupCtx := errgroup.WithContext(ctx)
	batches := make(chan hotBatch)
	var pageCount atomic.Int64
	workerCount := 0
	group.Go(func() error {
		defer close(batches)
		return hotPagesEndpoint.Receive(groupCtx, f.env.Client, primary, bufferCount, func(message []byte) error {
			var batch hotBatch
			if err := codec.Unmarshal(message, &batch); err != nil || batch.PageCount == 0 {
				return err
			}
			if workerCount < f.env.Config.Copy.Workers {
				workerCount++
				group.Go(func() error { return f.readBatches(groupCtx, batches, &pageCount) })
			}
			return host.SendValue(groupCtx, batches, batch)
		})
	})
	if err = group.Wait(); err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		response.IsIncomplete, err = true, nil
	}
	response.ByteCount = pageCount.Load() * pageSize
	return response, err
}

func (f *Follower) readBatches(ctx context.Context, batches <-chan hotBatch, pageCount *atomic.Int64) error {
	conn, err := connectForWarming(ctx, f.env)
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	for batch := range batches {
		if err := readBatch(ctx, conn, batch); err != nil {
			return err
		}
		pageCount.Add(batch.PageCount)
	}
	return nil
}

// readBatch reads a row through the index of its key, which warms that too.
func readBatch(ctx context.Context, conn *pgx.Conn, batch hotBatch) error {
	if batch.Table != nil {
		return snapshot.Read(ctx, conn, batch.Table, func(reader *snapshot.Reader) error {
			reader.Columns = tablesql.GetKeyColumns(batch.Table)
			return reader.ReadKeys(ctx, batch.Keys, func([]change.Value) error { return nil })
		})
	}
	function, err := findFunction(ctx, conn, "pg_prewarm", "pg_prewarm")
	if err == nil {
		_, err = conn.Exec(ctx, fmt.Sprintf(prewarmSQL, function), batch.Relations)
	}
	return err
}
