package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// maxCatchUpWait is how long a catch-up read waits for the applier to reach its floor.
	maxCatchUpWait      = 4 * time.Second
	catchUpPollInterval = 50 * time.Millisecond
	// pageSize converts a range to the heap bytes for which the read of its keys is paced.
	pageSize = 8192
)

// isIntactQuery is false if a copy in progress may hold a row of table $1 that is behind the log.
const isIntactQuery = `
	SELECT NOT has_gap AND NOT EXISTS (SELECT FROM lagproof.copy_queue WHERE table_oid = $1::text::regclass)
	FROM lagproof.copy_state`

var errRowsUnusable = errors.New("the rows of this copy cannot serve a catch-up read")

// rowSupplier serves a target that has skipped a range from the rows of this one. The two have other ctids, so the donor
// lists the keys of the range, which takes no TOAST value and few bytes on the primary's link.
//
// No stored row is behind this copy's applied position. Once that has reached the floor, the rows therefore include every
// transaction that the other applier admits before it commits them, as those of the donor would.
type rowSupplier struct {
	env     *host.Environment
	getPool func() (*pgxpool.Pool, error)
	// round is not nil while a round loads, and so while no table has rows from before a rewrite.
	round        atomic.Pointer[round]
	suppliedRows prometheus.Counter
}

func newRowSupplier(env *host.Environment) *rowSupplier {
	return &rowSupplier{
		env: env,
		getPool: sync.OnceValues(func() (*pgxpool.Pool, error) {
			return postgres.NewPool(env.GetStageDatabase(stage.Transfer), "copy reader", env.Config.Copy.Workers)
		}),
		suppliedRows: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "lagproof_copy_supplied_rows_total",
			Help: "Stored rows that this replica has sent for the initial copy of a slower one.",
		}),
	}
}

// findKeyIndexes returns the index of each key column among the writable columns, or nil unless the text of those values
// identifies a row.
func findKeyIndexes(table *catalog.Table) (indexes []int) {
	columns := table.GetWritableColumns()
	for _, key := range tablesql.GetKeyColumns(table) {
		indexes = append(indexes, slices.IndexFunc(columns, func(column catalog.Column) bool { return column.Name == key.Name }))
	}
	if !table.HasCanonicalKey || slices.Contains(indexes, -1) {
		return nil
	}
	return indexes
}

// sendRows sends the messages of readEndpoint. It forwards the donor's if this copy cannot supply most of the rows.
func (s *rowSupplier) sendRows(ctx context.Context, request relayReadRequest, send func([]byte) error) error {
	pool, err := s.getPool()
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = waitForFloor(ctx, pool, request)
	waitDuration := time.Since(startTime)
	var result *response
	if err == nil {
		result, err = s.collectRows(ctx, pool, request)
	}
	if err != nil {
		s.env.Logger.Debug("a catch-up read goes to the primary", "table", request.Read.Table.Name.String(), "error", err.Error())
		result = &response{}
		if err := readEndpoint.Receive(ctx, s.env.Client, findDonor(s.env), request.Read, result.addMessage); err != nil {
			return err
		}
	}
	result.header.WaitDuration = waitDuration
	return result.sendMessages(send)
}

func (s *rowSupplier) collectRows(ctx context.Context, pool *pgxpool.Pool, request relayReadRequest) (*response, error) {
	keysRead := request.Read
	pageCount := int64((keysRead.Range.End-keysRead.Range.Start)/snapshot.TupleIDsPerPage) + 1
	keysRead.IsKeysOnly, keysRead.ExpectedBytes = true, min(keysRead.ExpectedBytes/pageSize, pageCount)*pageSize
	header, keys, err := s.readFromDonor(ctx, keysRead)
	if err != nil {
		return nil, err
	}
	rows := newKeyedRows(request.Read, keys)
	err = pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return s.readStoredRows(ctx, conn.Conn(), request, rows) })
	if err != nil {
		return nil, err
	}
	// Even without a key, this read shows that no DDL which this copy could have replayed has changed the table.
	absentRead := request.Read
	absentRead.Range, absentRead.Format, absentRead.Keys = snapshot.Range{}, snapshot.CopyText, rows.listAbsentKeys()
	if 2*len(absentRead.Keys) > len(keys) {
		return nil, fmt.Errorf("%w: it lacks %d of %d keys", errRowsUnusable, len(absentRead.Keys), len(keys))
	}
	absentRead.ExpectedBytes = request.Read.ExpectedBytes * int64(len(absentRead.Keys)) / int64(max(len(keys), 1))
	_, absentRows, err := s.readFromDonor(ctx, absentRead)
	for index := 0; index < len(absentRows) && err == nil; index++ {
		err = rows.addRow(absentRows[index].AppendValues(nil))
	}
	if err != nil {
		return nil, err
	}
	s.suppliedRows.Add(float64(len(keys) - len(absentRead.Keys)))
	header.IsText = true
	return rows.encodeResponse(ctx, header), nil
}

func waitForFloor(ctx context.Context, querier postgres.Querier, request relayReadRequest) error {
	for deadline := time.Now().Add(maxCatchUpWait); ; {
		row, err := control.ReadPosition(ctx, querier)
		if err != nil || row.AppliedPosition >= request.Offer.Floor {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: position %d is below floor %d", errRowsUnusable, row.AppliedPosition, request.Offer.Floor)
		}
		if err := host.Sleep(ctx, catchUpPollInterval); err != nil {
			return err
		}
	}
}

// readFromDonor performs a read whose response consists of tuples.
func (s *rowSupplier) readFromDonor(ctx context.Context, request readRequest) (*readHeader, []change.Tuple, error) {
	var result response
	err := readEndpoint.Receive(ctx, s.env.Client, findDonor(s.env), request, func(message []byte) error {
		_, err := result.decodeMessage(message)
		return err
	})
	if err != nil {
		return nil, nil, err
	} else if result.header.IsTooLarge {
		return nil, nil, errTooLarge
	}
	tuples, err := result.parseTuples()
	return result.header, tuples, err
}

func (s *rowSupplier) readStoredRows(ctx context.Context, conn *pgx.Conn, request relayReadRequest, rows *keyedRows) error {
	loadingRound := s.round.Load()
	return snapshot.Read(ctx, conn, request.Read.Table, func(reader *snapshot.Reader) error {
		row, err := control.ReadPosition(ctx, conn)
		isIntact := row.State == control.StateStreaming && !row.HasDeviated
		if err == nil && row.State == control.StateCopying && loadingRound != nil && s.round.Load() == loadingRound {
			err = conn.QueryRow(ctx, isIntactQuery, request.Read.Table.Name.SQL()).Scan(&isIntact)
		}
		if err != nil {
			return err
		} else if !isIntact || row.Epoch != request.Epoch || row.AppliedPosition < request.Offer.Floor {
			return fmt.Errorf("%w: it is %s at position %d of epoch %d", errRowsUnusable, row.State, row.AppliedPosition, row.Epoch)
		}
		reader.ChecksEncoding, reader.ReadsStoredXML = true, true
		return reader.ReadKeys(ctx, rows.listAbsentKeys(), rows.addRow)
	})
}

// keyedRows collects the rows of a range in the physical order of the primary.
type keyedRows struct {
	keyIndexes []int
	keys       []change.Tuple
	rowsByKey  map[string]change.Tuple
	// remainingBytes is what the limit of the response still admits.
	remainingBytes int64
}

func newKeyedRows(request readRequest, keys []change.Tuple) *keyedRows {
	return &keyedRows{
		keyIndexes: findKeyIndexes(request.Table), keys: keys, rowsByKey: make(map[string]change.Tuple, len(keys)),
		remainingBytes: request.getResponseLimit(),
	}
}

func (r *keyedRows) addRow(values []change.Value) error {
	keyValues := make([]change.Value, len(r.keyIndexes))
	for ordinal, index := range r.keyIndexes {
		keyValues[ordinal] = values[index]
	}
	row := change.AppendTuple(nil, values...)
	r.rowsByKey[string(change.AppendTuple(nil, keyValues...))] = row
	if r.remainingBytes -= int64(len(row)); r.remainingBytes < 0 {
		return errTooLarge
	}
	return nil
}

func (r *keyedRows) listAbsentKeys() (keys []snapshot.Key) {
	for _, key := range r.keys {
		if r.rowsByKey[string(key)] == nil {
			keys = append(keys, snapshot.NewKey(key.AppendValues(nil)))
		}
	}
	return keys
}

// encodeResponse omits a key that has no row on either server. A logged change has removed that row since the floor.
func (r *keyedRows) encodeResponse(ctx context.Context, header *readHeader) *response {
	writer, release := newBlockWriter(ctx, header, func() {})
	defer release()
	for _, key := range r.keys {
		if row := r.rowsByKey[string(key)]; row != nil {
			_, _ = writer.Write(apply.EncodeCopyText([]change.Tuple{row})) // It has no limit.
		}
	}
	writer.flushBlock()
	return &writer.response
}
