// Package workloadgen generates schemas and write workloads from a seed. The tests of apply use them to find wrong
// results, and the benchmarks to find slow cases. It shares no code with the product.
package workloadgen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// KeyKind is the primary key of a table.
type KeyKind string

// Key kinds.
const (
	KeySerial    KeyKind = "serial"
	KeyUUID      KeyKind = "uuid"
	KeyText      KeyKind = "text"
	KeyComposite KeyKind = "composite"
	KeyNone      KeyKind = "none"
	// KeyPeriod starts with the current period, which has a partition of its own. Such a table takes only inserts.
	KeyPeriod KeyKind = "period"
)

// UniqueKind is the constraint on the column "code".
type UniqueKind string

// Unique kinds.
const (
	UniqueNone       UniqueKind = ""
	UniquePlain      UniqueKind = "plain"
	UniquePartial    UniqueKind = "partial"
	UniqueExpression UniqueKind = "expression"
	UniqueDeferrable UniqueKind = "deferrable"
	UniqueExclusion  UniqueKind = "exclusion"
)

// Mix gives the relative frequency of each operation.
type Mix struct {
	// Update changes two small columns, and Rewrite the payload too.
	Update, Rewrite float64
	// Insert takes the code of a deleted row if there is one.
	Insert, Delete float64
	KeyChange      float64
	// Reassign gives a row a code that another row has released, and Exchange swaps the codes of two rows.
	Reassign, Exchange float64
}

// Table describes one table, a partitioned table, or a family of equal tables.
type Table struct {
	Name   string
	Key    KeyKind
	Unique UniqueKind
	// RowCount is the initial number of rows in all of its relations together.
	RowCount     int
	PayloadBytes int
	// RelationCount above 1 makes that many hash partitions if IsPartitioned, and otherwise that many tables.
	RelationCount     int
	IsPartitioned     bool
	HasForeignKey     bool
	HasSecondaryIndex bool
	// HasManyIndexes adds eleven indexes, of which two are GIN.
	HasManyIndexes bool
	// HasJSONPayload makes the payload a jsonb object.
	HasJSONPayload bool
	// HasBatches makes client 0 update all its initial rows in one statement, for about a third of all changes.
	HasBatches bool
	// Weight is the table's relative share of the operations.
	Weight float64
	Mix    Mix
}

// Profile describes a schema and its workload.
type Profile struct {
	Name   string
	Seed   uint64
	Tables []Table
	// MaxTransactionSize is the largest number of operations in a transaction. Sizes are log-uniform from 1.
	MaxTransactionSize int
	// Skew above 1 is the exponent of a Zipf distribution of rows. Otherwise rows are chosen uniformly.
	Skew float64
	// DDLInterval is the mean number of changes between two DDL statements, or 0 for none.
	DDLInterval int
	// RotationInterval is the number of changes of client 0 after which a table with KeyPeriod gets a new partition
	// and loses an old one.
	RotationInterval int
	// ChangeCount is the size of a backlog that takes a subscription about ten seconds.
	ChangeCount int
}

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func drawLogUniform(random *rand.Rand, maximum int) int {
	return int(math.Pow(float64(maximum+1), random.Float64()))
}

// NewProfile returns the profile of seed.
func NewProfile(seed uint64) Profile {
	random := rand.New(rand.NewPCG(seed, 1))
	profile := Profile{
		Name: fmt.Sprint("seed", seed), Seed: seed,
		MaxTransactionSize: choose(random, 1, 5, 20, 20, 100, 10_000),
		Skew:               choose(random, 0, 0, 1.05, 1.3),
		DDLInterval:        choose(random, 0, 0, 0, 100_000),
	}
	for index := range 1 + random.IntN(5) {
		profile.Tables = append(profile.Tables, drawTable(random, fmt.Sprint("table", index), index == 0))
	}
	profile.drawFeatures(random)
	var weight, writtenBytes float64
	for _, table := range profile.Tables {
		weight += table.Weight
		writtenBytes += table.Weight * table.estimateChangeBytes()
	}
	const backlogBytes, maxChangeCount = 400 << 20, 600_000
	profile.ChangeCount = min(int(backlogBytes*weight/writtenBytes), maxChangeCount)
	return profile
}

// drawFeatures adds what only some applications have.
func (p *Profile) drawFeatures(random *rand.Rand) {
	for index := range p.Tables {
		table := &p.Tables[index]
		isPlain := table.Key != KeyNone && table.RelationCount == 1
		table.HasManyIndexes = random.IntN(6) == 0 && isPlain
		table.HasJSONPayload = random.IntN(3) == 0 && isPlain && table.PayloadBytes >= 1000
		table.HasBatches = random.IntN(6) == 0 && isPlain && table.PayloadBytes <= 200
		if table.HasBatches {
			table.RowCount = batchedRowCount
		}
	}
	// A subscription can follow a rotation only through the root, which would slow it on another partitioned table.
	if random.IntN(5) == 0 && !p.Tables[0].IsPartitioned {
		p.Tables, p.RotationInterval = append(p.Tables, rotatingTable), 10_000
	}
}

// batchedRowCount gives each of 16 clients a batch that is too large for the applier to hold in memory.
const batchedRowCount = 800_000

var rotatingTable = Table{
	Name: "audit_entry", Key: KeyPeriod, RowCount: 20_000, PayloadBytes: 100, HasSecondaryIndex: true, Weight: 5, Mix: Mix{Insert: 1},
}

func drawTable(random *rand.Rand, name string, isFirst bool) Table {
	rarely := func() float64 { return choose(random, 0, 0, 0.1, 1, 5, 20) }
	table := Table{
		Name: name, Weight: float64(drawLogUniform(random, 10)), RelationCount: 1,
		Key: choose(random, KeySerial, KeySerial, KeySerial, KeyUUID, KeyUUID, KeyText, KeyComposite,
			KeyComposite, KeyNone),
		Unique: choose(random, UniqueNone, UniqueNone, UniquePlain, UniquePlain, UniquePartial,
			UniqueExpression, UniqueDeferrable, UniqueExclusion),
		PayloadBytes:  choose(random, 0, 40, 200, 200, 1000, 19_000),
		HasForeignKey: random.IntN(3) == 0, HasSecondaryIndex: random.IntN(2) == 0,
		Mix: Mix{
			Update: choose(random, 10., 60, 100), Rewrite: rarely(), Insert: choose(random, 1., 20, 100),
			Delete:    choose(random, 0., 1, 20),
			KeyChange: rarely(), Reassign: rarely(), Exchange: rarely(),
		},
	}
	const maxTableBytes = 128 << 20
	table.RowCount = min(choose(random, 2000, 50_000, 300_000), maxTableBytes/(table.PayloadBytes+100))
	if isFirst {
		table.RelationCount, table.IsPartitioned =
			choose(random, 1, 1, 1, 16, 200, drawLogUniform(random, 5000)), random.IntN(2) == 0
	}
	if table.IsPartitioned {
		// A unique index of a partitioned table must contain the partition key.
		table.Unique = UniqueNone
	}
	if table.Key == KeyNone {
		// A subscription scans such a table for each update.
		table.RowCount, table.PayloadBytes, table.Unique = 2000, min(table.PayloadBytes, 200), UniqueNone
		table.Mix = Mix{Insert: 100, Update: 0.05, Delete: 0.05}
	}
	return table
}

func (t Table) estimateChangeBytes() float64 {
	const inlineLimit, rowOverhead = 2000, 100
	if t.HasManyIndexes {
		const indexBytes = 2000
		t.HasManyIndexes = false
		return indexBytes + t.estimateChangeBytes()
	}
	if t.PayloadBytes < inlineLimit {
		return float64(rowOverhead + t.PayloadBytes)
	}
	return rowOverhead + float64(t.PayloadBytes)*(t.Mix.Insert+t.Mix.Rewrite)/t.Mix.getTotal()
}

func (m Mix) getTotal() float64 {
	return m.Update + m.Rewrite + m.Insert + m.Delete + m.KeyChange + m.Reassign + m.Exchange
}

// Shrink returns the profile with at most the given sizes, for a test.
func (p Profile) Shrink(rowCount, relationCount, transactionSize int) Profile {
	tables := make([]Table, len(p.Tables))
	for index, table := range p.Tables {
		table.RowCount, table.RelationCount = min(table.RowCount, rowCount), min(table.RelationCount, relationCount)
		tables[index] = table
	}
	p.Tables, p.MaxTransactionSize = tables, min(p.MaxTransactionSize, transactionSize)
	p.RotationInterval = min(p.RotationInterval, 3*transactionSize)
	return p
}

// String describes the profile in one line for each table.
func (p Profile) String() string {
	lines := []string{
		fmt.Sprintf("%s: transactions up to %d, skew %g, DDL interval %d, rotation interval %d",
			p.Name, p.MaxTransactionSize, p.Skew, p.DDLInterval, p.RotationInterval),
	}
	for _, table := range p.Tables {
		lines = append(lines, fmt.Sprintf("%+v", table))
	}
	return strings.Join(lines, "\n")
}
