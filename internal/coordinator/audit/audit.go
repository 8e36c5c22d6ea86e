// Package audit keeps the append-only log of cutovers, repairs and overrides. The coordinator stores
// it, through an interface that can create a record but neither change nor delete one.
package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"time"

	"lagproof.dev/lagproof/internal/platform/version"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	formatVersion = 1
	keyPrefix     = "audit/"
	// idTimeLayout has a fixed width, so that identifiers sort by time.
	idTimeLayout = "20060102T150405.000000000Z"
	pageSize     = 500
)

// Entry is one audited action.
type Entry struct {
	Version int       `json:"version"`
	ID      string    `json:"id"`
	Time    time.Time `json:"time"`
	// Action is a short identifier, such as cutover_committed or repair.
	Action string `json:"action"`
	// Actor is a node name or an operator.
	Actor string `json:"actor"`
	Shard string `json:"shard,omitempty"`
	Site  string `json:"site,omitempty"`
	// Details must hold neither secrets nor row values.
	Details map[string]string `json:"details,omitempty"`
}

// GetOperator returns user@host for the current process.
func GetOperator() string {
	hostname, _ := os.Hostname()
	name := "uid" + strconv.Itoa(os.Getuid())
	if account, err := user.Current(); err == nil {
		name = account.Username
	}
	return name + "@" + hostname
}

// FillDefaults returns entry with its version and, where they are empty, a time, an ID and the operator as the actor.
func FillDefaults(entry Entry) Entry {
	entry.Version = formatVersion
	entry.Time = cmp.Or(entry.Time, time.Now()).UTC()
	entry.ID = cmp.Or(entry.ID, entry.Time.Format(idTimeLayout)+"-"+rand.Text()[:8])
	entry.Actor = cmp.Or(entry.Actor, GetOperator())
	return entry
}

// NewRecord returns the stored form of FillDefaults(entry).
func NewRecord(entry Entry) (topology.Record, error) {
	entry = FillDefaults(entry)
	value, err := json.Marshal(entry)
	return topology.Record{Key: keyPrefix + entry.ID, Value: value}, err
}

// Append stores entry. It is idempotent for an entry that has an ID.
func Append(ctx context.Context, store topology.Store, entry Entry) error {
	record, err := NewRecord(entry)
	if err == nil {
		err = store.CreateRecord(ctx, record.Key, record.Value)
	}
	if err != nil && !errors.Is(err, topology.ErrRecordExists) {
		return fmt.Errorf("append %s to the audit log: %w", entry.Action, err)
	}
	return nil
}

// ListEntries returns the whole log, oldest first.
func ListEntries(ctx context.Context, store topology.Store) ([]Entry, error) {
	entries := []Entry{}
	for afterKey := ""; ; {
		records, err := store.ListRecords(ctx, keyPrefix, afterKey, pageSize)
		if err != nil {
			return nil, fmt.Errorf("read the audit log: %w", err)
		}
		for _, record := range records {
			var entry Entry
			if err := json.Unmarshal(record.Value, &entry); err != nil {
				return nil, fmt.Errorf("decode %s: %w", record.Key, err)
			}
			if entry.Version != formatVersion {
				return nil, version.NewFormatError(record.Key, entry.Version, formatVersion)
			}
			entries, afterKey = append(entries, entry), record.Key
		}
		if len(records) < pageSize {
			return entries, nil
		}
	}
}
