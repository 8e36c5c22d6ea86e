package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/oracle"
)

// readScans returns the rows of scan_event in every shard of site.
func (r *run) readScans(ctx context.Context, site string) (scans []checker.Scan, err error) {
	for _, shard := range r.endpoints.Shards {
		connection, err := pgx.Connect(ctx, shard.Copies[site].DSN)
		if err != nil {
			return nil, err
		}
		rows, _ := connection.Query(ctx, "SELECT $1::text, id, coalesce(request_id, 0) FROM scan_event", shard.Name)
		scans, err = pgx.AppendRows(scans, rows, pgx.RowToStructByPos[checker.Scan])
		if err := errors.Join(err, connection.Close(ctx)); err != nil {
			return nil, err
		}
	}
	return scans, nil
}

// parseExportedScans returns the inserts into scan_event in the output of `lost-changes`.
func parseExportedScans(output string) (scans []checker.Scan, err error) {
	for line := range strings.Lines(output) {
		var lost struct {
			Shard, Operation, Table string
			New                     struct {
				ID        int64 `json:"id,string"`
				RequestID int64 `json:"request_id,string"`
			}
		}
		if err := json.Unmarshal([]byte(line), &lost); err != nil {
			return nil, err
		}
		if lost.Operation == "insert" && lost.Table == "public.scan_event" {
			scans = append(scans, checker.Scan{Shard: lost.Shard, ID: lost.New.ID, RequestID: lost.New.RequestID})
		}
	}
	return scans, nil
}

func (r *run) compareSites(ctx context.Context) error {
	for _, shard := range r.endpoints.Shards {
		sourceDSN := shard.Copies[devcluster.SourceSite].DSN
		for _, site := range devcluster.Sites[1:] {
			if err := oracle.CompareTables(ctx, sourceDSN, shard.Copies[site].DSN); err != nil {
				return fmt.Errorf("%s at %s, after the last match: %w", shard.Name, site, err)
			}
		}
	}
	return nil
}
