// Package workload holds the freight sample schema and a seeded, open-loop load generator for it.
package workload

import (
	_ "embed"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
)

// FreightSchema is the psql script that creates and fills the freight tables.
//
//go:embed freight.sql
var FreightSchema string

const (
	terminalCount = 9000
	documentBytes = 19008
)

var shipmentStatuses = []string{
	"picked up", "at origin terminal", "in transit", "in customs", "out for delivery", "delivered",
}

const (
	updateShipmentSQL = `UPDATE shipment SET status = $2, scan_count = scan_count + 1, updated_at = now() WHERE id = $1`
	bulkUpdateSQL     = `UPDATE shipment SET updated_at = now() WHERE id = ANY ($1)`
	insertScanSQL     = `INSERT INTO scan_event (shipment_id, status, request_id, terminal_id) VALUES ($1, $2, $3, $4)`
	bookReturnSQL     = `INSERT INTO shipment (tracking_number, origin, destination, weight_kg)
		SELECT format('RT%s-%s', $2::bigint, $3::int), destination, origin, weight_kg FROM shipment WHERE id = $1`
	chargeInvoiceSQL = `INSERT INTO invoice (shipment_id, amount) VALUES ($1, $2::int / 100.0)
		ON CONFLICT (shipment_id) DO UPDATE SET amount = invoice.amount + excluded.amount, paid_at = NULL`
	payInvoiceSQL     = `UPDATE invoice SET paid_at = now() WHERE shipment_id = $1`
	voidInvoiceSQL    = `DELETE FROM invoice WHERE shipment_id = $1`
	uploadDocumentSQL = `INSERT INTO document (shipment_id, content) VALUES ($1, $2)
		ON CONFLICT (shipment_id) DO UPDATE SET content = excluded.content, revision = document.revision + 1`
	reviseDocumentSQL   = `UPDATE document SET revision = revision + 1 WHERE shipment_id = $1`
	renumberDocumentSQL = `UPDATE document SET id = DEFAULT WHERE shipment_id = $1`

	releaseNumbersSQL  = `UPDATE shipment SET tracking_number = '~' || tracking_number WHERE id IN ($1, $2)`
	exchangeNumbersSQL = `UPDATE shipment SET tracking_number = substr(other.tracking_number, 2) FROM shipment AS other
		WHERE shipment.id IN ($1, $2) AND other.id IN ($1, $2) AND other.id <> shipment.id`
)

// transactionBuilder derives transactions from (seed, index) alone, so that a run's content does not depend on
// which connection sends what.
type transactionBuilder struct {
	seed             uint64
	source           *rand.PCG
	random           *rand.Rand
	chooseShipmentID func() uint64
	shipmentIDs      []uint64
	shipmentCount    uint64
	bulkRowCount     int
	exchangeFraction float64
}

func newTransactionBuilder(options Options, shardIndex int, shipmentCount uint64) *transactionBuilder {
	source := rand.NewPCG(options.Seed, uint64(shardIndex))
	random := rand.New(source)
	builder := &transactionBuilder{
		seed: source.Uint64(), source: source, random: random,
		chooseShipmentID: func() uint64 { return 1 + random.Uint64N(shipmentCount) },
		shipmentIDs:      make([]uint64, options.ScansPerTransaction),
		shipmentCount:    shipmentCount, bulkRowCount: options.BulkRowCount,
		exchangeFraction: options.ExchangeFraction,
	}
	if options.Skew > 0 {
		zipf := rand.NewZipf(random, options.Skew, zipfOffset, shipmentCount-1)
		builder.chooseShipmentID = func() uint64 { return 1 + zipf.Uint64() }
	}
	return builder
}

// zipfOffset flattens the head of the distribution, so that one row lock does not bound the whole load: with an
// exponent of 1.1 and 10,000 shipments, the hottest one receives about 2% of the scans.
const zipfOffset = 10

// buildTransaction returns the statements of transaction index. Each scan locks its shipment first, in ascending
// order, so transactions cannot deadlock.
func (b *transactionBuilder) buildTransaction(index, requestID int64) *pgx.Batch {
	b.source.Seed(b.seed, uint64(index))
	for scanIndex := range b.shipmentIDs {
		b.shipmentIDs[scanIndex] = b.chooseShipmentID()
	}
	slices.Sort(b.shipmentIDs)
	batch := &pgx.Batch{}
	for scanIndex, shipmentID := range b.shipmentIDs {
		status := shipmentStatuses[b.random.IntN(len(shipmentStatuses))]
		batch.Queue(updateShipmentSQL, shipmentID, status)
		batch.Queue(insertScanSQL, shipmentID, status, requestID, 1+b.random.IntN(terminalCount))
		switch percentile := b.random.IntN(100); {
		case percentile < 10:
			batch.Queue(chargeInvoiceSQL, shipmentID, 1+b.random.IntN(50000))
		case percentile < 15:
			batch.Queue(payInvoiceSQL, shipmentID)
		case percentile < 17:
			batch.Queue(voidInvoiceSQL, shipmentID)
		case percentile < 21:
			batch.Queue(bookReturnSQL, shipmentID, requestID, scanIndex)
		case percentile < 25:
			batch.Queue(reviseDocumentSQL, shipmentID)
		case percentile < 26:
			batch.Queue(renumberDocumentSQL, shipmentID)
		case percentile < 27:
			batch.Queue(uploadDocumentSQL, shipmentID, b.generateDocument())
		}
	}
	// The last shipment keeps its number, by which countShipmentsSQL finds it.
	firstID, lastID := b.shipmentIDs[0], b.shipmentIDs[len(b.shipmentIDs)-1]
	isExchange := b.exchangeFraction > 0 && b.random.Float64() < b.exchangeFraction
	if isExchange && firstID < lastID && lastID < b.shipmentCount {
		batch.Queue(releaseNumbersSQL, firstID, lastID)
		batch.Queue(exchangeNumbersSQL, firstID, lastID)
	}
	if b.bulkRowCount > 0 {
		batch.Queue(bulkUpdateSQL, b.chooseBulkIDs(index))
	}
	return batch
}

// chooseBulkIDs returns shipments from one of bulkPartitionCount disjoint sets, so that concurrent bulk updates,
// which lock in no fixed order, share no row.
func (b *transactionBuilder) chooseBulkIDs(index int64) []uint64 {
	const bulkPartitionCount = 1000
	ids := make([]uint64, b.bulkRowCount)
	for position := range ids {
		ids[position] = 1 + uint64(index%bulkPartitionCount) +
			bulkPartitionCount*b.random.Uint64N(max(1, b.shipmentCount/bulkPartitionCount))
	}
	return ids
}

func (b *transactionBuilder) generateDocument() string {
	content := make([]byte, 0, documentBytes/2)
	for len(content) < cap(content) {
		content = binary.LittleEndian.AppendUint64(content, b.random.Uint64())
	}
	return hex.EncodeToString(content)
}
