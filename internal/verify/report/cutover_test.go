package report_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/report"
)

// limitedStore enforces the size limit of a topology.Record.
type limitedStore struct{ topology.Store }

func (s limitedStore) CreateRecord(ctx context.Context, key string, value []byte) error {
	if len(value) > 1<<20 {
		return fmt.Errorf("record %s has %d bytes", key, len(value))
	}
	return s.Store.CreateRecord(ctx, key, value)
}

func TestCutoverEvidenceAboveTheRecordLimitIsStoredOnce(t *testing.T) {
	t.Parallel()
	store := limitedStore{topology.NewMemoryStore(topology.State{})}
	expected := report.Shard{Name: "shard0", Tables: make([]report.Table, 70_000)}
	for index := range expected.Tables {
		expected.Tables[index].Name = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index)))
	}
	require.NoError(t, report.SaveCutoverShard(t.Context(), store, 2, expected))
	later := expected
	later.Tables = expected.Tables[1:]
	require.NoError(t, report.SaveCutoverShard(t.Context(), store, 2, later))

	loaded, isFound, err := report.LoadCutoverShard(t.Context(), store, 2, "shard0")
	require.NoError(t, err)
	require.True(t, isFound)
	require.Equal(t, expected, loaded)
}
