// Package filedamage alters the data files of a copy in a local test cluster, below the WAL.
package filedamage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

const pageSize = 8192

// File is the first segment of a relation of the first shard.
type File struct {
	t               testing.TB
	cluster         *harness.Cluster
	dsn, node, path string
}

// FindHeap returns the heap file of table at site.
func FindHeap(t testing.TB, cluster *harness.Cluster, site, table string) *File {
	return findFile(t, cluster, site, table, "oid")
}

// FindTOAST returns the file of the out-of-line values of table at site.
func FindTOAST(t testing.TB, cluster *harness.Cluster, site, table string) *File {
	return findFile(t, cluster, site, table, "reltoastrelid")
}

// FindIndex returns the file of an index at site.
func FindIndex(t testing.TB, cluster *harness.Cluster, site, index string) *File {
	table := pgtest.QueryValue[string](t, cluster.GetDSN(0, site),
		"SELECT indrelid::regclass::text FROM pg_index WHERE indexrelid = $1::text::regclass", index)
	return findFile(t, cluster, site, table, postgres.QuoteLiteral(index))
}

func findFile(t testing.TB, cluster *harness.Cluster, site, table, relationSQL string) *File {
	t.Helper()
	endpoint := cluster.GetEndpoints().Shards[0].Copies[site]
	// A page that needs no more hint bits is not logged again, so recovery does not undo its damage.
	pgtest.Exec(t, endpoint.DSN, "VACUUM FREEZE "+table)
	path := pgtest.QueryValue[string](t, endpoint.DSN,
		"SELECT pg_relation_filepath("+relationSQL+") FROM pg_class WHERE oid = $1::text::regclass", table)
	return &File{
		t: t, cluster: cluster, dsn: endpoint.DSN, node: endpoint.Node,
		path: filepath.Join(endpoint.DataDirectory, path),
	}
}

// ReadContent returns the content of the file after a checkpoint.
func (f *File) ReadContent() []byte {
	f.t.Helper()
	pgtest.Exec(f.t, f.dsn, "CHECKPOINT")
	content, err := os.ReadFile(f.path)
	if err != nil {
		f.t.Fatal(err)
	}
	return content
}

// ModifyContent kills the server, which empties its buffers, applies modify to the file and starts the server again.
// It also starts the node's process if that is down.
func (f *File) ModifyContent(modify func(content []byte)) {
	f.t.Helper()
	f.stopAndModify(modify)
	f.cluster.InjectFault("start", f.node)
}

// ModifyContentWithoutAgent is ModifyContent that leaves the node's process down, so that no scrub finds the damage.
func (f *File) ModifyContentWithoutAgent(modify func(content []byte)) {
	f.t.Helper()
	f.stopAndModify(modify)
	f.cluster.InjectFault("start", f.node, "--only", "database")
}

func (f *File) stopAndModify(modify func(content []byte)) {
	f.t.Helper()
	content := f.ReadContent()
	f.cluster.InjectFault("kill", f.node, "--only", "database")
	modify(content)
	if err := os.WriteFile(f.path, content, 0o600); err != nil {
		f.t.Fatal(err)
	}
}

// FindText returns the part of content that holds the only occurrence of text.
func FindText(t testing.TB, content []byte, text string) []byte {
	t.Helper()
	if occurrenceCount := bytes.Count(content, []byte(text)); occurrenceCount != 1 {
		t.Fatalf("the file has %d occurrences of %q, expected 1", occurrenceCount, text)
	}
	return content[bytes.Index(content, []byte(text)):][:len(text)]
}

// GetPage returns the part of content that holds a page.
func GetPage(content []byte, pageIndex int) []byte {
	return content[pageIndex*pageSize:][:pageSize]
}
