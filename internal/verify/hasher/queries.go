package hasher

import (
	"context"
	"fmt"
	"math"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// WaitForIndex returns the open index. It is valid until its Context ends.
func (s *Service) WaitForIndex(ctx context.Context) (*digestindex.Index, error) {
	return s.index.WaitUntil(ctx, func(index *digestindex.Index) bool {
		return index != nil && index.Context().Err() == nil
	})
}

// ListCheckpoints waits for a retained checkpoint after the given position and returns up to limit of
// them, in order. A checkpoint that is missing before a listed one will never be sealed.
func (s *Service) ListCheckpoints(ctx context.Context, after change.Position, limit int) ([]digest.Checkpoint, error) {
	for {
		index, err := s.WaitForIndex(ctx)
		if err != nil {
			return nil, err
		}
		checkpoints, err := index.ListCheckpoints(ctx, after, limit)
		if err == nil || index.Context().Err() == nil {
			return checkpoints, err
		}
	}
}

// OpenView returns a view of the checkpoint at position, or digestindex.ErrCheckpointUnavailable.
// The caller must close the view.
func (s *Service) OpenView(position change.Position) (*digestindex.View, error) {
	index, _ := s.index.Get()
	if index == nil {
		return nil, fmt.Errorf("position %d: %w", position, digestindex.ErrCheckpointUnavailable)
	}
	return index.OpenView(position)
}

// Release discards the checkpoints up to and including position.
func (s *Service) Release(position change.Position) {
	if index, _ := s.index.Get(); index != nil {
		index.Release(position)
	}
}

// FindRows reads a whole table and returns for each key a current row with that key, or nil. Its
// columns are the writable ones, in table order. It serves keyless tables, whose keys are row digests.
func (s *Service) FindRows(ctx context.Context, name change.TableName, keys []change.Tuple) ([]change.Tuple, error) {
	return s.FindFirstRows(ctx, name, keys, math.MaxInt)
}

// FindFirstRows is FindRows for a prefix of keys that has one element, or whose rows fit into maxByteCount.
func (s *Service) FindFirstRows(
	ctx context.Context, name change.TableName, keys []change.Tuple, maxByteCount int,
) ([]change.Tuple, error) {
	index, err := s.WaitForIndex(ctx)
	if err != nil {
		return nil, err
	}
	table, err := index.FindTable(name)
	if err != nil {
		return nil, err
	}
	binding, err := table.Layout.Bind(table.GetColumnNames())
	if err != nil {
		return nil, err
	}
	keyIndexes := map[string][]int{}
	for keyIndex, key := range keys {
		encoded, err := table.Layout.EncodeKey(key)
		if err != nil {
			return nil, err
		}
		keyIndexes[string(encoded)] = append(keyIndexes[string(encoded)], keyIndex)
	}
	rows, rowHasher := make([]change.Tuple, len(keys)), rowhash.NewHasher()
	byteCount := 0
	matchRow := func(values []change.Value) error {
		hashed, err := rowHasher.HashValues(binding, values)
		for _, keyIndex := range keyIndexes[string(hashed.Key)] {
			if keyIndex < len(rows) && rows[keyIndex] == nil {
				rows[keyIndex] = change.AppendTuple(nil, values...)
				byteCount += len(rows[keyIndex])
			}
		}
		for last := len(rows) - 1; byteCount > maxByteCount && last > 0; last-- {
			byteCount -= len(rows[last])
			rows = slices.Delete(rows, last, last+1)
		}
		return err
	}
	// The read is long, so it does not occupy the pool, which sealing needs.
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "hasher")
	if err != nil {
		return nil, err
	}
	defer postgres.Close(conn)
	err = snapshot.Read(ctx, conn, table.Catalog, func(reader *snapshot.Reader) error {
		return reader.ReadRange(ctx, snapshot.WholeTable, matchRow)
	})
	return rows, err
}

// GetQuerier returns the connections of the hasher, for a short query.
func (s *Service) GetQuerier() postgres.Querier { return s.pool }
