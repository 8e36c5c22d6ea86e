package main

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgserver"
)

const (
	documentByteCount = 19008
	// shipmentsPerInvoice keeps the table of the jobs small.
	shipmentsPerInvoice   = 20
	shipmentsPerStatement = 200_000
	documentsPerStatement = 2000
)

// terminalTablesSQL has the table and column names that the steps use. A shipment is about 230 bytes.
const terminalTablesSQL = `
	CREATE TABLE shipment (
		id bigint NOT NULL, tracking_number text NOT NULL, customer_id int NOT NULL, origin text NOT NULL,
		status text NOT NULL, scan_count bigint NOT NULL, updated_at timestamptz NOT NULL, note text NOT NULL
	) WITH (fillfactor = 90);
	CREATE TABLE invoice (id bigint NOT NULL, amount numeric(14, 2) NOT NULL, currency char(3) NOT NULL);
	CREATE TABLE document (id bigint NOT NULL, revision int NOT NULL, content bytea NOT NULL);
	CREATE TABLE scan_event (
		request_id bigint, shipment_id bigint NOT NULL, terminal_id int NOT NULL,
		scanned_at timestamptz DEFAULT now(), PRIMARY KEY (request_id, scanned_at)
	) PARTITION BY RANGE (scanned_at);
	CREATE TABLE scan_event_current PARTITION OF scan_event FOR VALUES FROM (MINVALUE) TO ('2100-01-01')`

const insertShipmentsSQL = `
	INSERT INTO shipment
	SELECT n, 'FR' || lpad(n::text, 12, '0'), abs(hashint8(n) % 1000000), 'Rotterdam', 'booked', 0, '2025-01-01 00:00+00',
		encode(sha512(int8send(n + $3::bigint * 1e12::bigint)), 'hex')
	FROM generate_series($1::bigint, $2::bigint) AS n`

var terminalIndexesSQL = []string{
	"ALTER TABLE shipment ADD PRIMARY KEY (id)", "CREATE UNIQUE INDEX ON shipment (tracking_number)",
	"CREATE INDEX ON shipment (customer_id)", "ALTER TABLE invoice ADD PRIMARY KEY (id)",
	"ALTER TABLE document ADD PRIMARY KEY (id)",
}

func (p *plan) getInvoiceCount() int {
	if p.Terminals != nil {
		return p.ShipmentCount / shipmentsPerInvoice
	}
	return p.ShipmentCount
}

// generateDocument returns bytes that do not compress.
func generateDocument(random *rand.Rand) []byte {
	content := make([]byte, 0, documentByteCount)
	for len(content) < documentByteCount {
		content = binary.LittleEndian.AppendUint64(content, random.Uint64())
	}
	return content
}

// fillTerminalTables uses one connection for each processor. The rows depend only on the plan and shardIndex.
func (p *plan) fillTerminalTables(ctx context.Context, shardIndex int, server *pgserver.Server) error {
	pool, err := pgxpool.New(ctx, server.GetDSN(devcluster.Database))
	if err != nil {
		return err
	}
	defer pool.Close()
	if _, err := pool.Exec(ctx, terminalTablesSQL); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	execute := func(statement string, arguments ...any) {
		group.Go(func() error {
			_, err := pool.Exec(ctx, statement, arguments...)
			return err
		})
	}
	for index := range p.Terminals.SequenceCount {
		execute("CREATE SEQUENCE counter_" + strconv.Itoa(index))
	}
	// One connection writes the documents, because more would only wait for the index of their TOAST relation.
	group.Go(func() error { return p.copyDocuments(ctx, pool, shardIndex) })
	execute("INSERT INTO invoice SELECT n, n % 100000 / 100.0, 'USD' FROM generate_series(1, $1::bigint) AS n",
		p.getInvoiceCount())
	for first := 1; first <= p.ShipmentCount; first += shipmentsPerStatement {
		execute(insertShipmentsSQL, first, min(first+shipmentsPerStatement-1, p.ShipmentCount), shardIndex)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, statement := range terminalIndexesSQL {
		execute(statement)
	}
	return group.Wait()
}

func (p *plan) copyDocuments(ctx context.Context, pool *pgxpool.Pool, shardIndex int) (err error) {
	random := rand.New(rand.NewPCG(uint64(shardIndex), 1))
	for first := 1; first <= p.DocumentCount && err == nil; first += documentsPerStatement {
		_, err = pool.CopyFrom(ctx, pgx.Identifier{"document"}, []string{"id", "revision", "content"},
			pgx.CopyFromSlice(min(documentsPerStatement, p.DocumentCount-first+1), func(index int) ([]any, error) {
				return []any{first + index, 1, generateDocument(random)}, nil
			}))
	}
	return err
}
