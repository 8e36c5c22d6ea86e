package main

import (
	"math/rand/v2"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/workload"
)

// terminalWorkload is traffic like that of the target database: mostly one-row transactions, reads, and jobs.
type terminalWorkload struct {
	ReadsPerWrite int `yaml:"reads_per_write"`
	// TwoRowPercent of the writing transactions update a shipment and insert a scan. The others do one of the two.
	TwoRowPercent int `yaml:"two_row_percent"`
	// SequenceCount is the number of sequences in each shard, which the job "sequences" advances.
	SequenceCount int `yaml:"sequences"`
	// Jobs names the elements of terminalJobs that run beside the terminals.
	Jobs []string `yaml:"jobs"`
}

const (
	// Of the keys, zipfPercent are Zipf, recentPercent are uniform in the newest tenth, and the rest are uniform.
	zipfPercent   = 10
	recentPercent = 60
	// writesPerDocument is the number of writing transactions for each that replaces a document.
	writesPerDocument = 500
)

func (w *terminalWorkload) getTransactionsPerChange() float64 {
	return float64(1+w.ReadsPerWrite) / (1 + float64(w.TwoRowPercent)/100)
}

// classifyTransaction depends on index alone, so that the check of acknowledged writes can repeat it.
func (w *terminalWorkload) classifyTransaction(index int64) (updatesShipment, insertsScan, replacesDocument bool) {
	if index%int64(1+w.ReadsPerWrite) != 0 {
		return false, false, false
	}
	writeIndex := index / int64(1+w.ReadsPerWrite)
	// The factor spreads the transactions with two rows over each hundred.
	hasTwoRows := writeIndex*37%100 < int64(w.TwoRowPercent)
	return hasTwoRows || writeIndex%2 == 0, hasTwoRows || writeIndex%2 == 1, writeIndex%writesPerDocument == 0
}

func (w *terminalWorkload) insertsScan(index int64) bool {
	_, insertsScan, _ := w.classifyTransaction(index)
	return insertsScan
}

func (w *terminalWorkload) newBuilder(seed, shipmentCount uint64, documentCount int) workload.Builder {
	source := rand.NewPCG(seed, 0)
	random := rand.New(source)
	zipf := rand.NewZipf(random, workload.DefaultSkew, 10, shipmentCount-1)
	chooseShipmentID := func() uint64 {
		switch percentile := random.IntN(100); {
		case percentile < zipfPercent:
			return shipmentCount - zipf.Uint64()
		case percentile < zipfPercent+recentPercent:
			return shipmentCount - random.Uint64N(max(1, shipmentCount/10))
		default:
			return 1 + random.Uint64N(shipmentCount)
		}
	}
	return func(index, requestID int64) *pgx.Batch {
		source.Seed(seed, uint64(index))
		batch, shipmentID := &pgx.Batch{}, chooseShipmentID()
		updatesShipment, insertsScan, replacesDocument := w.classifyTransaction(index)
		if updatesShipment {
			batch.Queue("UPDATE shipment SET scan_count = scan_count + 1, updated_at = now() WHERE id = $1", shipmentID)
		}
		if insertsScan {
			batch.Queue("INSERT INTO scan_event (request_id, shipment_id, terminal_id) VALUES ($1, $2, $3)",
				requestID, shipmentID, random.IntN(9000))
		}
		if replacesDocument && documentCount > 0 {
			batch.Queue("UPDATE document SET revision = revision + 1, content = $2 WHERE id = $1",
				1+random.IntN(documentCount), generateDocument(random))
		}
		if batch.Len() == 0 {
			batch.Queue("SELECT status, scan_count, updated_at FROM shipment WHERE id = $1", shipmentID)
		}
		return batch
	}
}
