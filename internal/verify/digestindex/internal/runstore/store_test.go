package runstore

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/platform/pebblestore"
)

// droppedPrefix starts the keys that a merge drops.
const droppedPrefix = "~"

// An operand ends with "+", which the older value replaces.
func isOperand(value []byte) bool { return bytes.HasSuffix(value, []byte("+")) }

func appendCombined(buffer, operand, older []byte) []byte {
	return append(append(buffer, operand[:len(operand)-1]...), older...)
}

func findValues(snapshot *Snapshot, keys ...string) (values []string, err error) {
	values = make([]string, len(keys))
	err = snapshot.FindValues(Query{
		KeyCount: len(keys), GetKey: func(index int) []byte { return []byte(keys[index]) }, MaxInFlightCount: 3,
		Visit: func(index int, value []byte) bool {
			values[index] += strings.TrimSuffix(string(value), "+")
			return isOperand(value)
		},
	})
	return values, err
}

// fixture keeps the expected pairs of a store in a map.
type fixture struct {
	*testing.T
	store    *Store
	options  Options
	expected map[string]string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, expected: map[string]string{}, options: Options{
		FileSystem: vfs.Default, Directory: t.TempDir(), ReportError: func(err error) { t.Error(err) },
		Logger: slog.Default(), IsOperand: isOperand, AppendCombined: appendCombined,
		GetKeyFilter: func() (func([]byte) bool, error) {
			return func(key []byte) bool { return !bytes.HasPrefix(key, []byte(droppedPrefix)) }, nil
		},
	}}
	require.NoError(t, f.reopenStore())
	t.Cleanup(f.closeStore)
	return f
}

func (f *fixture) closeStore() {
	if f.store != nil {
		f.store.Close()
	}
}

func (f *fixture) reopenStore() (err error) {
	f.closeStore()
	f.store, err = Open(f.options)
	return err
}

func (f *fixture) writeRun(pairs map[string]string) *Run {
	keys := slices.Sorted(maps.Keys(pairs))
	run, err := f.store.WriteRun(f.options.LastNumber+1, len(keys), func(index int) (key, value []byte) {
		return []byte(keys[index]), []byte(pairs[keys[index]])
	})
	require.NoError(f, err)
	return run
}

func (f *fixture) commitPairs(pairs map[string]string) {
	for key, value := range pairs {
		if isOperand([]byte(value)) {
			value = string(appendCombined(nil, []byte(value), []byte(f.expected[key])))
		}
		f.expected[key] = value
	}
	maps.DeleteFunc(f.expected, func(_, value string) bool { return value == "" })
	f.store.Publish(f.writeRun(pairs), int64(len(f.expected)))
	f.options.LastNumber++
}

func (f *fixture) listFiles() []string {
	names, err := vfs.Default.List(f.options.Directory)
	require.NoError(f, err)
	slices.Sort(names)
	return names
}

func readRange(snapshot *Snapshot, lowerBound, upperBound string) (pairs []string, err error) {
	err = snapshot.ScanRange([]byte(lowerBound), []byte(upperBound), func(key, value []byte) error {
		pairs = append(pairs, string(key)+"="+strings.TrimSuffix(string(value), "+"))
		return nil
	})
	return pairs, err
}

// requireContent looks up the sorted keys, and scans the range from the first to the last.
func (f *fixture) requireContent(snapshot *Snapshot, expected map[string]string, keys ...string) {
	values, err := findValues(snapshot, keys...)
	require.NoError(f, err)
	for index, key := range keys {
		require.Equal(f, expected[key], values[index], "key %q", key)
	}
	var expectedPairs []string
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if keys[0] <= key && key < keys[len(keys)-1] {
			expectedPairs = append(expectedPairs, key+"="+expected[key])
		}
	}
	pairs, err := readRange(snapshot, keys[0], keys[len(keys)-1])
	require.NoError(f, err)
	require.Equal(f, expectedPairs, pairs)
}

// generateKey returns keys that are often prefixes of each other, and sometimes longer than a page.
func generateKey(random *rand.Rand) string {
	key := fmt.Sprintf("%b", random.Uint64N(1<<(1+random.IntN(17))))
	if random.IntN(100) == 0 {
		key += strings.Repeat("0", 150+minPageSize*random.IntN(2)) + key
	}
	return key
}

func TestStoreEqualsMapThroughMergesAndRestarts(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	generateKeys := func(count int) (keys []string) {
		for range count {
			keys = append(keys, generateKey(random))
		}
		slices.Sort(keys)
		return keys
	}
	for round := range 40 {
		snapshot, expected := f.store.OpenSnapshot(), maps.Clone(f.expected)
		pairs := map[string]string{}
		for _, key := range generateKeys(1 << random.IntN(15)) {
			pairs[key] = strings.Repeat(fmt.Sprint(round), []int{0, 1, 20, 200}[random.IntN(4)])
			if random.IntN(3) == 0 {
				pairs[key] = fmt.Sprint(round, "+")
			}
		}
		f.commitPairs(pairs)
		if round%3 == 0 {
			f.store.WaitForMerges()
		}
		f.requireContent(snapshot, expected, generateKeys(2)...)
		f.requireContent(snapshot, expected, generateKeys(2000)...)
		snapshot.Close()
		if round%7 == 0 {
			require.NoError(t, f.reopenStore())
		}
	}
	f.store.WaitForMerges()
	require.Greater(t, len(f.store.runs[0].indexPages), 3)
	require.Len(t, f.listFiles(), len(f.store.runs))
	require.Less(t, len(f.store.runs), 15)
}

func TestMergeDropsDeletionsAndUnneededKeys(t *testing.T) {
	f := newFixture(t)
	for _, pairs := range []map[string]string{{"a": "1"}, {droppedPrefix: "2"}, {"a": ""}, {"b": ""}} {
		f.commitPairs(pairs)
	}
	f.store.WaitForMerges()
	require.Equal(t, []string{"1-4.run"}, f.listFiles())
	require.Zero(t, f.store.runs[0].keyCount)
	snapshot := f.store.OpenSnapshot()
	defer snapshot.Close()
	f.requireContent(snapshot, nil, "a", "b", droppedPrefix)
}

func TestOpenKeepsExactlyTheCommittedWrites(t *testing.T) {
	f := newFixture(t)
	f.commitPairs(map[string]string{"a": "old"})
	firstPath := filepath.Join(f.options.Directory, "1-1.run")
	firstContent, err := os.ReadFile(firstPath)
	require.NoError(t, err)
	for range minMergeLength - 1 {
		f.commitPairs(map[string]string{"a": "new"})
	}
	f.store.WaitForMerges()
	f.store.Discard(f.writeRun(map[string]string{"a": "uncommitted"}))
	require.NoError(t, os.WriteFile(firstPath, firstContent, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(f.options.Directory, "1-5.run"+temporarySuffix), nil, 0o600))

	require.NoError(t, f.reopenStore())
	require.Equal(t, []string{"1-4.run"}, f.listFiles())
	snapshot := f.store.OpenSnapshot()
	defer snapshot.Close()
	f.requireContent(snapshot, f.expected, "a", "b")

	f.options.LastNumber++
	require.ErrorIs(t, f.reopenStore(), pebblestore.ErrCorrupt)
}

func TestEveryDamagedByteAndTruncationIsReported(t *testing.T) {
	f := newFixture(t)
	pairs := map[string]string{}
	for number := range 100 {
		pairs[fmt.Sprint(number)] = "a value of some length"
	}
	f.commitPairs(pairs)
	path := filepath.Join(f.options.Directory, "1-1.run")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	requireCorruption := func(damaged []byte) {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		run, err := openRun(vfs.Default, path, span{1, 1})
		if err == nil {
			snapshot := &Snapshot{runs: []*Run{run}, store: f.store}
			_, err = readRange(snapshot, "", "a")
			snapshot.Close()
		}
		require.ErrorIs(t, err, pebblestore.ErrCorrupt)
	}
	for offset := 0; offset < len(content); offset += 7 {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x10
		requireCorruption(damaged)
		requireCorruption(content[:offset])
	}
}
