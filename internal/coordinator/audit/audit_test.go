package audit_test

import (
	"strconv"
	"testing"
	"time"

	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/topology"
)

func TestAppendKeepsOrderAndNeverReplacesAnEntry(t *testing.T) {
	const entryCount = 1200
	store := topology.NewMemoryStore(topology.State{})
	for index := range entryCount {
		entry := audit.FillDefaults(audit.Entry{Action: strconv.Itoa(index), Time: time.Unix(0, int64(index))})
		for range 2 {
			if err := audit.Append(t.Context(), store, entry); err != nil {
				t.Fatal(err)
			}
			entry.Action = "replaced"
		}
	}
	entries, err := audit.ListEntries(t.Context(), store)
	if err != nil || len(entries) != entryCount {
		t.Fatalf("ListEntries returned %d entries and error %v, expected %d entries", len(entries), err, entryCount)
	}
	for index, entry := range entries {
		if entry.Action != strconv.Itoa(index) {
			t.Fatalf("entry %d has action %q", index, entry.Action)
		}
	}
}
