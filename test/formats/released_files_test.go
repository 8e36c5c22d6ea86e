package formats_test

import (
	"archive/zip"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/platform/version"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/report"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// release describes the files in testdata/COMMIT, which that release wrote in a migration of the tables bill (id, note)
// and tag (name). The application inserted and deleted bill 4 and updated bill 2, and bill 1 was then damaged at cloud-b.
type release struct {
	commit, owner, anchor string
	// digestKey keyed the row digests of that migration.
	digestKey                                    string
	matchPosition, mismatchPosition, endPosition change.Position
}

var releases = []release{
	{
		commit: "084bbd8", owner: "node onprem-0 of migration d7e310fbaba3e60b",
		anchor:        "position 30, generation 1, XID 775, timeline 1",
		digestKey:     "eb2121ff93f42dc50525540d25d102bb9d9cf6bcf3e932f0158027c6821b61a4",
		matchPosition: 25, mismatchPosition: 28, endPosition: 40,
	},
	{
		commit: "fe3df62", owner: "node onprem-0 of migration 0ad19393f811658d",
		anchor:        "position 42, generation 1, XID 801, timeline 1",
		digestKey:     "f46077adec39ffd08bdbd2379620e4366732dcd6660ff3b1a9284d7d08ca2b2a",
		matchPosition: 24, mismatchPosition: 27, endPosition: 42,
	},
	{
		commit: "63c854af", owner: "node onprem-0 of migration 90c740fd8bd94ec8",
		anchor:        "position 47, generation 1, XID 851, timeline 1",
		digestKey:     "496a4bdc3163e56fb583efaa63792c9f31a7859b8c221fc25daa9b6cb3c22855",
		matchPosition: 40, mismatchPosition: 43, endPosition: 47,
	},
}

var (
	billTable = change.TableName{Schema: "public", Table: "bill"}
	billNotes = map[string]string{"1": "paid", "2": "due", "3": strings.Repeat("long", 100)}
	logger    = slog.New(slog.DiscardHandler)
)

func (r release) getPath(name string) string { return filepath.Join("testdata", r.commit, name) }

func (r release) readFile(t *testing.T, name string) []byte {
	content, err := os.ReadFile(r.getPath(name))
	require.NoError(t, err)
	return content
}

// extractStore returns a writable copy of a subdirectory of the primary agent's data directory.
func (r release) extractStore(t *testing.T, name string) string {
	archive, err := zip.OpenReader(r.getPath("stores.zip"))
	require.NoError(t, err)
	defer func() { require.NoError(t, archive.Close()) }()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return filepath.Join(directory, name)
}

func runForEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) { test(t, r) })
	}
}

func TestReleasedConfigurationLoads(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		configuration, err := config.Load(r.getPath("lagproof.yaml"))
		require.NoError(t, err)
		require.Equal(t, "postgres://dba@db2.example/billing", configuration.Shards[0].Copies["cloud-a"])
	})
}

func TestReleasedStateFilesLoad(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		var state topology.State
		_, err := statefile.Load(r.getPath("topology.json"), topology.FormatVersion, &state)
		require.NoError(t, err)
		require.True(t, state.IsRunningAt("cloud-c"))
		require.Equal(t, "onprem", state.PrimarySite)

		var owner string
		_, err = statefile.Load(r.getPath("owner.json"), 1, &owner)
		require.NoError(t, err)
		require.Equal(t, r.owner, owner)
	})
}

func TestReleasedLogAnchorDecodes(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		var anchor recovery.Anchor
		require.NoError(t, json.Unmarshal(r.readFile(t, "anchor.json"), &anchor))
		require.Equal(t, r.anchor,
			fmt.Sprintf("position %d, generation %d, XID %d, timeline %d",
				anchor.Position, anchor.Generation, anchor.Cursor.XID, anchor.Timeline))
	})
}

func TestReleasedAuditRecordIsListed(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		store := topology.NewMemoryStore(topology.State{})
		require.NoError(t, store.CreateRecord(t.Context(), "audit/1", r.readFile(t, "audit_entry.json")))
		entries, err := audit.ListEntries(t.Context(), store)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.EqualValues(t, "start", entries[0].Action)
	})
}

func TestReleasedReportsVerify(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		publicKey, err := report.ParsePublicKey(strings.TrimSpace(string(r.readFile(t, "report.key"))))
		require.NoError(t, err)
		for _, name := range []string{"report.json", "report.html"} {
			checked, err := report.Check(r.readFile(t, name), publicKey)
			require.NoError(t, err, name)
			require.Equal(t, verdict.Match, checked.Verdict, name)
		}
	})
}

func TestReleasedLogSegmentDecodes(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		log, err := segment.Open(r.extractStore(t, "log"), 1<<20)
		require.NoError(t, err)
		reader := log.NewReader(1, 0)
		defer reader.Close()
		var decoder segment.Decoder
		var operations []change.Operation
		var rows []change.Tuple
		for reader.GetPosition() < r.endPosition {
			block, err := reader.ReadBlock()
			require.NoError(t, err)
			transactions, err := decoder.DecodeBlock(block)
			require.NoError(t, err)
			for _, transaction := range transactions {
				for _, decoded := range transaction.Changes {
					if decoded.Relation != nil && decoded.Relation.Name == billTable {
						operations, rows = append(operations, decoded.Operation), append(rows, decoded.New)
					}
				}
			}
		}
		require.Equal(
			t, []change.Operation{change.OperationInsert, change.OperationUpdate, change.OperationDelete}, operations,
		)
		require.Equal(t, []change.Tuple{newTuple("4", "open"), newTuple("2", "due"), nil}, rows)
	})
}

func TestReleasedLedgerKeepsVerdictsAndMismatches(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		history, _, err := ledger.Open(t.Context(), r.extractStore(t, "ledger"), logger)
		require.NoError(t, err)
		defer func() { require.NoError(t, history.Close()) }()
		for position, expectedVerdict := range map[change.Position]verdict.Verdict{
			r.matchPosition: verdict.Match, r.mismatchPosition: verdict.Mismatch,
		} {
			record, _, err := history.GetRecord(position)
			require.NoError(t, err)
			require.Equal(t, expectedVerdict, record.Decide().Verdict, position)
		}
		mismatches, err := history.ListMismatches(ledger.Filter{IsOpenOnly: true})
		require.NoError(t, err)
		require.Len(t, mismatches, 1)
		require.Equal(t, map[string]string{"id": "1"}, mismatches[0].Key)
		rows, err := history.ListDivergedRows(ledger.DivergedRow{}, 2)
		require.NoError(t, err)
		require.Len(t, rows, 1)
		require.Equal(t, []string{"note"}, rows[0].Differences["cloud-b"].Columns)
	})
}

// TestReleasedDigestIndexHasTodaysDigestsOrIsRebuilt fails if a digest changes while version.Digest stays 1.
func TestReleasedDigestIndexHasTodaysDigestsOrIsRebuilt(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, r release) {
		secret, err := hex.DecodeString(r.digestKey)
		require.NoError(t, err)
		index, err := digestindex.Open(r.extractStore(t, "hasher/index"), secret, logger)
		if version.Digest != 1 {
			require.ErrorIs(t, err, digestindex.ErrCorrupt)
			return
		}
		require.NoError(t, err)
		defer func() { require.NoError(t, index.Close()) }()
		checkpoints, err := index.ListCheckpoints(t.Context(), 0, 100)
		require.NoError(t, err)
		view, err := index.OpenView(checkpoints[len(checkpoints)-1].Position)
		require.NoError(t, err)
		defer view.Close()
		table, err := view.OpenTable(billTable)
		require.NoError(t, err)

		columnNames := []string{"id", "note"}
		layout, err := rowhash.NewLayout(secret, billTable, columnNames, columnNames[:1])
		require.NoError(t, err)
		binding, err := layout.Bind(columnNames)
		require.NoError(t, err)
		var expectedRoot hashtree.Sum
		for id, note := range billNotes {
			row, err := rowhash.NewHasher().HashRow(binding, newTuple(id, note), nil)
			require.NoError(t, err)
			expectedRoot = expectedRoot.Add(hashtree.NewSum(row.Digest, 1))
			// This reads the run files.
			entries, err := table.GetEntries([]change.Tuple{newTuple(id)})
			require.NoError(t, err)
			isEqual, err := table.CheckRows(columnNames, entries, [][]change.Tuple{{newTuple(id, note)}})
			require.NoError(t, err)
			require.Equal(t, []bool{true}, isEqual, id)
		}
		roots, err := table.GetChildren(hashtree.Range{}, 0)
		require.NoError(t, err)
		require.Equal(t, []hashtree.Sum{expectedRoot}, roots)
	})
}

func newTuple(texts ...string) change.Tuple {
	values := make([]change.Value, len(texts))
	for index, text := range texts {
		values[index] = change.NewText(text)
	}
	return change.AppendTuple(nil, values...)
}
