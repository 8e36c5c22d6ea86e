package backfill

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const leaseInterval = time.Second

func (c *Copier) newReadRequest(table *tableState) readRequest {
	return readRequest{
		Site: c.env.Node.Site, Table: table.definition, Version: table.source.Version,
		Format: snapshot.ChooseCopyFormat(table.definition),
	}
}

// newReceiver returns a function that adds the messages of a read to result, at the permitted rate.
func (c *Copier) newReceiver(ctx context.Context, result *response) func(message []byte) error {
	return func(message []byte) error {
		defer stage.Enter(ctx, stage.Computing)()
		byteCount, err := result.decodeMessage(message)
		if err != nil || byteCount == 0 {
			return err
		}
		return c.controls.limiter.WaitForBytes(ctx, byteCount)
	}
}

// exportSnapshot takes the results of gate.getFloors. The caller must then run holdLease.
func (c *Copier) exportSnapshot(
	ctx context.Context, table *tableState, minFloor, latestFloor change.Position,
) (exportedSnapshot, error) {
	return exportEndpoint.Call(ctx, c.env.Client, c.donor, exportRequest{
		Site: c.env.Node.Site, Table: table.definition, Version: table.source.Version, Floor: latestFloor, MinFloor: minFloor,
	})
}

// holdLease keeps the exported snapshot name open until ctx ends. If a call fails, the lease expires.
func (c *Copier) holdLease(ctx context.Context, name string) {
	for request := (leaseRequest{Site: c.env.Node.Site, Name: name}); !request.IsRelease; {
		// A renewal that was cancelled could arrive after the release.
		request.IsRelease = ctx.Err() != nil
		_, _ = leaseEndpoint.Call(context.WithoutCancel(ctx), c.env.Client, c.donor, request)
		_ = host.Sleep(ctx, leaseInterval)
	}
}
