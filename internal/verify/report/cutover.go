package report

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/topology"
)

// The coordinator holds the evidence of each cutover as records of compressed JSON: one for each shard, and
// one for the Context of the attempt.
func formatCutoverKey(epoch uint64, shard string) string {
	return fmt.Sprintf("cutover-evidence/v%d/%d/%s/", formatVersion, epoch, shard)
}

func formatAttemptKey(attempt uint64) string {
	return fmt.Sprintf("cutover-context/v%d/%d/", formatVersion, attempt)
}

// SaveCutoverShard stores the final checkpoint that preceded epoch, unless it is already stored.
func SaveCutoverShard(ctx context.Context, store topology.Store, epoch uint64, shard Shard) error {
	return saveRecord(ctx, store, formatCutoverKey(epoch, shard.Name), shard)
}

// LoadCutoverShard returns what SaveCutoverShard stored.
func LoadCutoverShard(
	ctx context.Context, store topology.Store, epoch uint64, name string,
) (shard Shard, isFound bool, err error) {
	return loadRecord[Shard](ctx, store, formatCutoverKey(epoch, name))
}

// SaveAttemptContext stores the Context in which a cutover attempt runs, unless it is already stored.
func SaveAttemptContext(ctx context.Context, store topology.Store, attempt uint64, attemptContext Context) error {
	return saveRecord(ctx, store, formatAttemptKey(attempt), attemptContext)
}

// LoadAttemptContext returns what SaveAttemptContext stored, or the empty Context.
func LoadAttemptContext(ctx context.Context, store topology.Store, attempt uint64) (Context, error) {
	attemptContext, _, err := loadRecord[Context](ctx, store, formatAttemptKey(attempt))
	return attemptContext, err
}

func saveRecord(ctx context.Context, store topology.Store, key string, content any) error {
	var value bytes.Buffer
	writer := gzip.NewWriter(&value)
	if err := errors.Join(json.NewEncoder(writer).Encode(content), writer.Close()); err != nil {
		return err
	}
	if err := store.CreateRecord(ctx, key, value.Bytes()); !errors.Is(err, topology.ErrRecordExists) {
		return err
	}
	return nil
}

func loadRecord[Content any](
	ctx context.Context, store topology.Store, key string,
) (content Content, isFound bool, err error) {
	records, err := store.ListRecords(ctx, key, "", 1)
	if err != nil || len(records) == 0 {
		return content, false, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(records[0].Value))
	if err == nil {
		err = json.NewDecoder(reader).Decode(&content)
	}
	if err != nil {
		return content, false, fmt.Errorf("decode %s: %w", records[0].Key, err)
	}
	return content, true, nil
}
