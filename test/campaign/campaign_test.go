package campaign

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

var (
	corruptionCount = flag.Int("corruptions", 80, "number of corruptions to inject")
	seed            = flag.Uint64("seed", 1, "seed of the corruptions and of the load")
	lag             = flag.Duration("lag", time.Second, "delay of the link to the lagging replica")
	phaseDuration   = flag.Duration("phase", 2*time.Second, "length of each network condition")
)

const (
	// The load writes the first hotRowCount rows of the table sample, with a Zipf distribution.
	hotRowCount    = 1000
	sampleRowCount = 20000
	// fileDamageShare is the inverse of the share of the corruptions that alter a data file.
	fileDamageShare = 10

	schemaTemplate = `
		CREATE TABLE sample (id int PRIMARY KEY, counter bigint NOT NULL DEFAULT 0, first text, second text, note text, payload text);
		ALTER TABLE sample ALTER payload SET STORAGE EXTERNAL;
		INSERT INTO sample (id, first, second, payload)
		SELECT n, 'first' || n, 'second' || n, CASE WHEN n <= %[1]d THEN repeat(md5(n::text), 100) END FROM generate_series(1, %[2]d) AS n;
		CREATE TABLE archive (id int PRIMARY KEY, label text);
		INSERT INTO archive SELECT n, 'label-' || n || '.' FROM generate_series(1, %[2]d) AS n;`
)

// finding is what the test compares of a mismatch.
type finding struct{ site, table, id, kind string }

// rowCorruptions are statements for a replica. A corruption of a hot row must survive the load's updates.
var rowCorruptions = []struct {
	sql, kind string
	isHot     bool
}{
	{"UPDATE sample SET counter = counter + 1 WHERE id = %d", "different", false},
	{"UPDATE sample SET note = '' WHERE id = %d", "different", false},
	{"UPDATE sample SET first = second, second = first WHERE id = %d", "different", false},
	{"UPDATE sample SET first = first || 's', second = substr(second, 2) WHERE id = %d", "different", false},
	{"DELETE FROM sample WHERE id = %d", "missing", false},
	{"UPDATE sample SET payload = reverse(payload) WHERE id = %d", "different", true},
	{"DELETE FROM sample WHERE id = %d", "missing", true},
}

// campaign corrupts each row at most once.
type campaign struct {
	t         *testing.T
	cluster   *harness.Cluster
	random    *rand.Rand
	coldIDs   []int
	lastHotID int
	expected  []finding
}

func TestCampaignNamesExactlyTheCorruptedKeys(t *testing.T) {
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: workload.FreightSchema + fmt.Sprintf(schemaTemplate, hotRowCount, sampleRowCount),
	})
	random := rand.New(rand.NewPCG(*seed, 0))
	run := &campaign{t: t, cluster: cluster, random: random, coldIDs: random.Perm(sampleRowCount - hotRowCount)}
	load, stopUpdates := cluster.StartLoad(200), startHotUpdates(t, cluster)

	phaseFaults := [][]string{
		{"heal"}, {"delay", "cloud-b", lag.String()}, {"partition", "cloud-c"}, {"partition", "onprem"},
	}
	for phaseIndex, fault := range phaseFaults {
		phaseCount := *corruptionCount / len(phaseFaults)
		run.damageFile(phaseCount / fileDamageShare)
		cluster.InjectFault(fault...)
		for ticker := time.Tick(*phaseDuration / time.Duration(phaseCount)); len(run.expected) < (phaseIndex+1)*phaseCount; <-ticker {
			run.corruptRow()
		}
		cluster.InjectFault("heal")
	}

	cluster.WaitForMatch()
	stopUpdates()
	load.StopAndVerify()
	for _, mismatch := range cluster.ListMismatches() {
		require.True(t, mismatch.IsRepaired, "mismatch %+v is open", mismatch)
	}
	reported := run.listFindings()
	require.ElementsMatch(t, run.expected, reported, "list A holds the misses, and list B the false alarms")
	t.Logf("seed %d: %d corrupted keys, each reported once and repaired", *seed, len(reported))
}

func startHotUpdates(t *testing.T, cluster *harness.Cluster) (stop func()) {
	conn := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	ids := rand.NewZipf(rand.New(rand.NewPCG(*seed, 1)), 1.2, 1, hotRowCount-1)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for host.Sleep(ctx, time.Millisecond) == nil {
			_, err := conn.Exec(context.WithoutCancel(ctx),
				"UPDATE sample SET counter = counter + 1 WHERE id = $1", ids.Uint64()+1)
			if err != nil {
				t.Errorf("update a hot row: %v", err)
				return
			}
		}
	})
	t.Cleanup(group.Wait)
	return func() { cancel(); group.Wait() }
}

func (c *campaign) drawReplica() string { return harness.Sites[1+c.random.IntN(len(harness.Sites)-1)] }

func (c *campaign) drawID(isHot bool) int {
	if isHot {
		c.lastHotID++
		return c.lastHotID
	}
	id := hotRowCount + 1 + c.coldIDs[0]
	c.coldIDs = c.coldIDs[1:]
	return id
}

func (c *campaign) expectMismatch(site, table string, id int, kind string) {
	c.expected = append(c.expected, finding{site, table, fmt.Sprint(id), kind})
}

func (c *campaign) corruptRow() {
	site, id := c.drawReplica(), c.drawID(false)
	writeReplica := func(format string, arguments ...any) {
		c.cluster.WriteBypassingFence(0, site, fmt.Sprintf(format, arguments...))
	}
	switch choice := c.random.IntN(len(rowCorruptions) + 3); choice - len(rowCorruptions) {
	case 0:
		writeReplica("INSERT INTO sample (id) VALUES (%d)", -id)
		c.expectMismatch(site, "sample", -id, "extra")
	case 1:
		otherID := c.drawID(false)
		writeReplica("UPDATE sample SET first = 'first' || (%[1]d + %[2]d - id) WHERE id IN (%[1]d, %[2]d)",
			id, otherID)
		c.expectMismatch(site, "sample", id, "different")
		c.expectMismatch(site, "sample", otherID, "different")
	case 2:
		pgtest.Exec(c.t, c.cluster.GetGatewayDSN(0), "UPDATE sample SET note = $1 WHERE id = $2",
			wrongValuePrefix+site, id)
		c.expectMismatch(site, "sample", id, "different")
	default:
		corruption := rowCorruptions[choice]
		id = c.drawID(corruption.isHot)
		writeReplica(corruption.sql, id)
		c.expectMismatch(site, "sample", id, corruption.kind)
	}
}

// damageFile flips one bit in each of rowCount rows in the heap file of one replica.
func (c *campaign) damageFile(rowCount int) {
	site := c.drawReplica()
	filedamage.FindHeap(c.t, c.cluster, site, "archive").ModifyContent(func(content []byte) {
		for range rowCount {
			id := c.drawID(false)
			filedamage.FindText(c.t, content,
				fmt.Sprintf("label-%d.", id))[c.random.IntN(len("label"))] ^= 1 << c.random.IntN(
				8,
			)
			c.expectMismatch(site, "archive", id, "different")
		}
	})
	if result := c.cluster.Run("scrub"); result.ExitStatus != harness.ExitSuccess {
		result.RequireExit(c.t, harness.ExitMismatch)
		return
	}
	// The server's restart also starts a scrub, whose findings can be repaired before the command reads the table.
	require.Subset(c.t, c.listFindings(), c.expected[len(c.expected)-rowCount:], "scrub found no damage at %s", site)
	const digestSQL = "SELECT md5(string_agg(archive::text, ',' ORDER BY id)) FROM archive"
	require.Equal(c.t, pgtest.QueryValue[string](c.t, c.cluster.GetDSN(0, "onprem"), digestSQL),
		pgtest.QueryValue[string](c.t, c.cluster.GetDSN(0, site), digestSQL), "scrub passed while %s was damaged", site)
}

func (c *campaign) listFindings() (findings []finding) {
	for _, mismatch := range c.cluster.ListMismatches() {
		table := strings.TrimPrefix(mismatch.Table, "public.")
		findings = append(findings, finding{mismatch.Site, table, mismatch.Key["id"], mismatch.Kind})
	}
	return findings
}
