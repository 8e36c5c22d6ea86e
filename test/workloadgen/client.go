package workloadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// row is what a client knows of a stored row.
type row struct{ number, code, memberIndex int }

// ownedTable holds the rows of one table that belong to one client, so that clients never wait for each other.
type ownedTable struct {
	Table
	rows []row
	// releasedCodes are in no row. The latest is reused first, which is the hardest order for a replica.
	releasedCodes []int
	nextNumber    int
	zipf          *rand.Zipf
}

// Client generates the transactions of one connection. The same profile, index and count give the same transactions.
type Client struct {
	profile      Profile
	index, count int
	random       *rand.Rand
	tables       []*ownedTable
	totalWeight  float64
	script       strings.Builder
	// ChangeCount is the number of row changes in the transactions so far, not counting moves between partitions twice.
	ChangeCount       int
	ddlStatementCount int
	// batchChangeCount is not in ChangeCount.
	batchChangeCount int
	// rotationStep counts the steps of all rotations so far.
	rotationStep int
}

// NewClient returns client index of count. The database must be as ListSetUpStatements left it.
func (p Profile) NewClient(index, count int) *Client {
	c := &Client{profile: p, index: index, count: count, random: rand.New(rand.NewPCG(p.Seed, uint64(index)+2))}
	for _, table := range p.Tables {
		owned := &ownedTable{Table: table, nextNumber: index}
		for ; owned.nextNumber < table.RowCount; owned.nextNumber += count {
			owned.rows = append(owned.rows, row{
				owned.nextNumber, owned.nextNumber, owned.nextNumber % table.getFamilySize(),
			})
		}
		// The frequent rows are scattered over the table.
		c.random.Shuffle(len(owned.rows), func(i, j int) {
			owned.rows[i], owned.rows[j] = owned.rows[j], owned.rows[i]
		})
		if p.Skew > 1 {
			owned.zipf = rand.NewZipf(c.random, p.Skew, 1, uint64(max(1, len(owned.rows))))
		}
		c.tables, c.totalWeight = append(c.tables, owned), c.totalWeight+table.Weight
	}
	return c
}

// GenerateTransaction returns the statements of the next transaction, from BEGIN to COMMIT.
func (c *Client) GenerateTransaction() string {
	c.script.Reset()
	if c.index == 0 && (c.addBatch() || c.addRotationStep()) {
		return "BEGIN;" + c.script.String() + "COMMIT;"
	}
	c.script.WriteString("BEGIN;")
	operationCount := drawLogUniform(c.random, c.profile.MaxTransactionSize)
	for range operationCount {
		remainder, index := c.random.Float64()*c.totalWeight, 0
		for ; index < len(c.tables)-1 && remainder >= c.tables[index].Weight; index++ {
			remainder -= c.tables[index].Weight
		}
		c.addOperation(c.tables[index])
	}
	c.script.WriteString("COMMIT;")
	if c.profile.DDLInterval > 0 && c.random.IntN(c.profile.DDLInterval) < operationCount {
		c.addDDL()
	}
	return c.script.String()
}

// addBatch reports whether a batch was due.
func (c *Client) addBatch() bool {
	isDue := false
	for _, table := range c.tables {
		rowCount := table.RowCount / c.count
		// Each of the clients writes about as many short transactions as this one.
		if table.HasBatches && 2*c.batchChangeCount+rowCount < c.ChangeCount*c.count {
			fmt.Fprintf(&c.script, "UPDATE %s SET amount = amount + 1, updated_at = now() WHERE (%s) IN "+
				"(SELECT %s FROM generate_series(0, %d::bigint, %d) AS n);",
				table.Name, table.getKeyColumns(), table.getKeyExpression(), table.RowCount-1, c.count)
			c.batchChangeCount, isDue = c.batchChangeCount+rowCount, true
		}
	}
	return isDue
}

// addRotationStep reports whether a step was due. The partition of the previous period stays, because another client
// may still write it.
func (c *Client) addRotationStep() bool {
	const stepCount = 3
	period := c.rotationStep/stepCount + 1
	if c.profile.RotationInterval == 0 || c.ChangeCount < period*c.profile.RotationInterval {
		return false
	}
	for _, name := range c.profile.ListRotatingTables() {
		fmt.Fprintf(&c.script, [stepCount]string{
			"CREATE TABLE %[1]s_%[2]d (LIKE %[1]s); ALTER TABLE %[1]s ATTACH PARTITION %[1]s_%[2]d FOR VALUES IN (%[2]d);",
			"UPDATE %[1]s_period SET period = %[2]d;",
			`DROP TABLE IF EXISTS "%[1]s_%[3]d";`,
		}[c.rotationStep%stepCount], name, period, period-2)
	}
	c.rotationStep++
	return true
}

// addDDL adds a statement that a subscription survives without replaying it.
func (c *Client) addDDL() {
	name := fmt.Sprintf("report_%d_%d", c.index, c.ddlStatementCount/3)
	c.script.WriteString("BEGIN;" + [...]string{
		"CREATE TABLE " + name + " (id integer PRIMARY KEY, total numeric)",
		"ALTER TABLE " + name + " ADD COLUMN note text",
		"DROP TABLE " + name,
	}[c.ddlStatementCount%3] + ";COMMIT;")
	c.ddlStatementCount++
}

func (c *Client) addOperation(table *ownedTable) {
	remainder := c.random.Float64() * table.Mix.getTotal()
	isChosen := func(weight float64) bool {
		remainder -= weight
		return remainder < 0
	}
	if isChosen(table.Mix.Insert) || len(table.rows) < 2 {
		c.addInsert(table)
		return
	}
	rowIndex := c.drawRowIndex(table)
	chosen := &table.rows[rowIndex]
	switch {
	case isChosen(table.Mix.Rewrite):
		c.addUpdate(table, chosen, "updated_at = now(), payload = "+table.formatPayload(c.random.Int32()))
	case isChosen(table.Mix.Delete):
		c.addStatement("DELETE FROM %s WHERE (%s) = (%s)",
			table.getMemberName(chosen.memberIndex), table.getKeyColumns(), table.formatKey(chosen.number))
		table.releasedCodes = append(table.releasedCodes, chosen.code)
		*chosen, table.rows = table.rows[len(table.rows)-1], table.rows[:len(table.rows)-1]
	case isChosen(table.Mix.KeyChange):
		number := c.takeNumber(table)
		c.addUpdate(table, chosen, fmt.Sprintf("(%s) = ROW(%s)", table.getKeyColumns(), table.formatKey(number)))
		chosen.number = number
	case isChosen(table.Mix.Reassign):
		releasedCode := chosen.code
		c.assignCode(table, chosen, c.takeCode(table, c.takeNumber(table)))
		table.releasedCodes = append(table.releasedCodes, releasedCode)
	case isChosen(table.Mix.Exchange):
		c.addExchange(table, chosen, &table.rows[c.drawRowIndex(table)])
	case table.Unique == UniquePartial && c.random.IntN(4) == 0:
		c.addUpdate(table, chosen, "is_active = NOT is_active, updated_at = now()")
	default:
		c.addUpdate(
			table, chosen,
			fmt.Sprintf("amount = amount + %d.%d, updated_at = now()", c.random.IntN(1000), c.random.IntN(100)),
		)
	}
}

func (c *Client) drawRowIndex(table *ownedTable) int {
	if table.zipf != nil {
		return int(table.zipf.Uint64()) % len(table.rows)
	}
	return c.random.IntN(len(table.rows))
}

// takeNumber returns a number that has been neither a row's number nor a code.
func (c *Client) takeNumber(table *ownedTable) int {
	table.nextNumber += c.count
	return table.nextNumber - c.count
}

func (c *Client) takeCode(table *ownedTable, unusedCode int) int {
	lastIndex := len(table.releasedCodes) - 1
	if lastIndex < 0 {
		return unusedCode
	}
	code := table.releasedCodes[lastIndex]
	table.releasedCodes = table.releasedCodes[:lastIndex]
	return code
}

func (c *Client) addInsert(table *ownedTable) {
	number := c.takeNumber(table)
	added := row{number, c.takeCode(table, number), c.random.IntN(table.getFamilySize())}
	table.rows = append(table.rows, added)
	c.addStatement("INSERT INTO %s VALUES (%s, %s, %d, 0, true, now(), %s)", table.getMemberName(added.memberIndex),
		table.formatKey(number), table.formatCode(added.code), c.random.IntN(parentRowCount),
		table.formatPayload(c.random.Int32()))
}

// addExchange swaps two codes. Only a deferred constraint lets both rows hold the same code in between.
func (c *Client) addExchange(table *ownedTable, first, second *row) {
	firstCode, secondCode := first.code, second.code
	if table.Unique != UniqueDeferrable {
		c.assignCode(table, first, -1-c.index)
	}
	c.assignCode(table, second, firstCode)
	c.assignCode(table, first, secondCode)
}

func (c *Client) assignCode(table *ownedTable, chosen *row, code int) {
	c.addUpdate(table, chosen, "code = "+table.formatCode(code))
	chosen.code = code
}

func (c *Client) addUpdate(table *ownedTable, chosen *row, assignments string) {
	c.addStatement("UPDATE %s SET %s WHERE (%s) = (%s)",
		table.getMemberName(chosen.memberIndex), assignments, table.getKeyColumns(), table.formatKey(chosen.number))
}

func (c *Client) addStatement(format string, arguments ...any) {
	fmt.Fprintf(&c.script, format+";", arguments...)
	c.ChangeCount++
}

// WriteChanges commits about changeCount row changes as fast as possible, on one connection for each of clients.
func WriteChanges(ctx context.Context, dsn string, clients []*Client, changeCount int) error {
	const scriptBytes = 16 << 10
	group, ctx := errgroup.WithContext(ctx)
	for _, client := range clients {
		group.Go(func() error {
			conn, err := pgconn.Connect(ctx, dsn)
			if err != nil {
				return err
			}
			defer func() { _ = conn.Close(ctx) }()
			script := "SET synchronous_commit = off;"
			for finalCount := client.ChangeCount + changeCount/len(clients); err == nil &&
				client.ChangeCount < finalCount; script = "" {
				for len(script) < scriptBytes {
					script += client.GenerateTransaction()
				}
				err = conn.Exec(ctx, script).Close()
			}
			return err
		})
	}
	return group.Wait()
}
