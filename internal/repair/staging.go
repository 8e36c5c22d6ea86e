package repair

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/replica"
)

// The endpoints of a replica's agent. The primary's agent calls stageEndpoint, emits the marker, and then
// calls one of the others.
const (
	// stageEndpoint makes the applier stop at the marker, and keeps the batch.
	stageEndpoint rpc.Endpoint[batchRequest, rpc.Empty] = "/repair/stage"
	// commitEndpoint amends the staged batch and writes it at the marker.
	commitEndpoint rpc.Endpoint[batchRequest, commitResponse] = "/repair/commit"
	// fetchEndpoint returns a prefix of the batch with the replica's rows at the marker.
	fetchEndpoint rpc.Endpoint[batchRequest, []byte] = "/repair/fetch"
)

const (
	minClaimTimeout          = time.Second
	minPipelinedClaimTimeout = 5 * time.Second
	maxClaimTimeout          = 16 * time.Second
	// codeClaimExpired reports that the applier did not wait for the second call.
	codeClaimExpired rpc.Code = "claim_expired"
)

type batchRequest struct {
	// Token identifies the marker.
	Token string `json:"Token"`
	Batch []byte `json:"Batch"`
	// ClaimTimeout is how long the applier waits at the marker for the second call.
	ClaimTimeout time.Duration `json:"ClaimTimeout"`
	// IsShared marks a batch of a sharedCopy that another replica leads.
	IsShared bool `json:"is_shared,omitempty"`
}

type commitResponse struct {
	Failures      map[change.TableName]string `json:"Failures"`
	WriteDuration time.Duration               `json:"WriteDuration"`
}

// stagedBatch is the state between the two calls. A replica has at most maxTransfers.
type stagedBatch struct {
	token string
	parts batch
	// localRows holds, for each table without a key, this copy's rows by their digest.
	localRows  map[change.TableName]map[string]change.Tuple
	breakpoint *replica.Breakpoint
	// Whoever sets isClaimed must call release.
	isClaimed atomic.Bool
	// expire releases the batch unless it is claimed.
	expire context.CancelFunc
}

func (b *stagedBatch) release() {
	b.breakpoint.Release()
	b.expire()
	b.parts, b.localRows = nil, nil
}

func (s *Service) stageBatch(ctx context.Context, request batchRequest) (response rpc.Empty, err error) {
	staged := &stagedBatch{token: request.Token, localRows: map[change.TableName]map[string]change.Tuple{}}
	if staged.parts, err = compressed.Unmarshal[batch](request.Batch); err == nil && request.IsShared {
		err = s.requireIntactTables(ctx, staged.parts)
	}
	if err != nil {
		return response, err
	}
	err = staged.parts.visitTables(ctx, s.writerPool, func(part *tableBatch, table *catalog.Table) (err error) {
		if part.NeedsReindex {
			err = s.storage.prepareTable(ctx, table)
		}
		if err == nil && len(table.KeyColumns) == 0 {
			staged.localRows[table.Name], err = s.findLocalRows(ctx, part)
		}
		return explainUnreadableRows(err)
	})
	if err != nil {
		return response, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	staged.breakpoint = s.replica.SetBreakpoint(request.Token)
	ctx, staged.expire = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		_, _ = staged.breakpoint.Wait(ctx)
		_ = host.Sleep(ctx, request.ClaimTimeout)
		if !staged.isClaimed.Swap(true) {
			staged.release()
		}
	}()
	s.stagedMutex.Lock()
	s.staged = append(s.staged, staged)
	s.stagedMutex.Unlock()
	s.expireStaged(maxTransfers)
	return response, nil
}

// explainUnreadableRows adds the remedy to a replica's error about stored bytes. PostgreSQL cannot delete a row
// whose replica identity is unreadable, because it must log it.
func explainUnreadableRows(err error) error {
	if postgres.GetSQLState(err) != pgerrcode.DataCorrupted {
		return err
	}
	return fmt.Errorf(
		"%w; if this persists, TRUNCATE the table on this replica under SET lagproof.bypass_fence = on, "+
			"and repair again",
		err,
	)
}

func (s *Service) findLocalRows(ctx context.Context, part *tableBatch) (map[string]change.Tuple, error) {
	rows, err := s.hasher.FindRows(ctx, part.Table, getKeys(part.Items))
	rowsByDigest := map[string]change.Tuple{}
	for index, row := range rows {
		rowsByDigest[string(part.Items[index].Key)] = row
	}
	return rowsByDigest, err
}

// listReplacedRows returns the rows that the repair of digests deletes from a table without a key. They include
// donorRows, one of which may have been inserted since findLocalRows returned localRows.
func listReplacedRows(
	digests []change.Tuple, localRows map[string]change.Tuple, donorRows []change.Tuple,
) []change.Tuple {
	var rows []change.Tuple
	for _, digest := range digests {
		if row := localRows[string(digest)]; row != nil {
			rows = append(rows, row)
		}
	}
	// One deletion selects every duplicate, and each further one would be joined with all of them.
	return slices.CompactFunc(append(rows, slices.CompactFunc(slices.Clone(donorRows), slices.Equal)...), slices.Equal)
}

// expireStaged keeps the newest keptCount unclaimed batches. The marker of an older one will never arrive.
func (s *Service) expireStaged(keptCount int) {
	s.stagedMutex.Lock()
	defer s.stagedMutex.Unlock()
	s.staged = slices.DeleteFunc(s.staged, func(staged *stagedBatch) bool { return staged.isClaimed.Load() })
	for ; len(s.staged) > keptCount; s.staged = s.staged[1:] {
		s.staged[0].expire()
	}
}

// claimStaged returns nil unless the batch with token is staged and unclaimed.
func (s *Service) claimStaged(token string) *stagedBatch {
	s.stagedMutex.Lock()
	defer s.stagedMutex.Unlock()
	for _, staged := range s.staged {
		if staged.token == token && !staged.isClaimed.Swap(true) {
			return staged
		}
	}
	return nil
}

// runAtMarker calls run, with the batch of request, while the applier is stopped at the staged marker.
func (s *Service) runAtMarker(
	ctx context.Context, request batchRequest, run func(*stagedBatch, batch, change.Position) error,
) error {
	staged := s.claimStaged(request.Token)
	if staged == nil {
		return rpc.Errorf(codeClaimExpired, "the applier no longer waits at the marker of the batch")
	}
	defer staged.release()
	parts, err := compressed.Unmarshal[batch](request.Batch)
	if err != nil {
		return err
	}
	waitCtx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	position, err := staged.breakpoint.Wait(waitCtx)
	if err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "the applier has not reached the marker of the batch: %v", err)
	}
	return run(staged, parts, position)
}

func (s *Service) commitBatch(ctx context.Context, request batchRequest) (commitResponse, error) {
	response := commitResponse{Failures: map[change.TableName]string{}}
	var parts batch
	err := s.runAtMarker(ctx, request, func(staged *stagedBatch, amendments batch, position change.Position) error {
		_, worker := stage.StartWorker(ctx, stage.Repair)
		defer worker.Stop()
		worker.Set(stage.WaitDatabase)
		startTime := time.Now()
		defer func() { response.WriteDuration = time.Since(startTime) }()
		parts = staged.parts
		if err := parts.applyAmendments(amendments); err != nil {
			return err
		}
		return parts.visitTables(ctx, s.writerPool, func(part *tableBatch, table *catalog.Table) error {
			write := replicaWrite{Service: s, table: table, position: position}
			return explainUnreadableRows(write.writePart(ctx, part, staged.localRows[table.Name]))
		})
	})
	if err != nil {
		return response, err
	}
	for _, part := range parts {
		if part.Failure == "" {
			part.recordFailure(s.storage.finishTable(ctx, part.Table))
		}
		response.Failures[part.Table] = part.Failure
	}
	return response, nil
}

func (s *Service) fetchBatch(ctx context.Context, request batchRequest) ([]byte, error) {
	var fetched batch
	var markerPosition change.Position
	err := s.runAtMarker(ctx, request, func(_ *stagedBatch, parts batch, position change.Position) error {
		markerPosition = position
		return s.writerPool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
			fetched, err = s.readBatch(ctx, conn.Conn(), parts, urgentReads)
			return err
		})
	})
	if err == nil {
		err = s.proveBatch(ctx, markerPosition, fetched)
	}
	if err != nil {
		return nil, err
	}
	return compressed.Marshal(fetched)
}
