package report

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/topology"
)

const (
	// partSize is the size limit of a topology.Record.
	partSize = 1 << 20
	// partKeyPrefix begins the value of a record whose content is larger. That value is the key prefix of the parts.
	partKeyPrefix = "cutover-part/"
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
	stored := value.Bytes()
	if len(stored) > partSize {
		// The digest separates the parts of an interrupted call that had other content.
		prefix := fmt.Sprintf("%s%x/", partKeyPrefix, sha256.Sum256(stored))
		for index, part := range slices.Collect(slices.Chunk(stored, partSize)) {
			if err := store.CreateRecord(ctx, fmt.Sprintf("%s%06d", prefix, index), part); err != nil {
				return err
			}
		}
		stored = []byte(prefix)
	}
	if err := store.CreateRecord(ctx, key, stored); !errors.Is(err, topology.ErrRecordExists) {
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
	stored := records[0].Value
	if bytes.HasPrefix(stored, []byte(partKeyPrefix)) {
		parts, err := store.ListRecords(ctx, string(stored), "", 0)
		if err != nil {
			return content, false, err
		}
		stored = nil
		for _, part := range parts {
			stored = append(stored, part.Value...)
		}
	}
	reader, err := gzip.NewReader(bytes.NewReader(stored))
	if err == nil {
		err = json.NewDecoder(reader).Decode(&content)
	}
	if err != nil {
		return content, false, fmt.Errorf("decode %s: %w", records[0].Key, err)
	}
	return content, true, nil
}
