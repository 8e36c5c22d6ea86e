package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/workload"
)

const probeInterval = 2 * time.Second

// interval lasts from a request to its response. Both times count from history.startTime.
type interval struct{ sentAt, finishedAt time.Duration }

type acknowledgedTransaction struct {
	interval
	requestID, changeCount int64
}

// positionProbe has a position that follows each transaction that was acknowledged before the probe, and precedes
// each one that was sent after it.
type positionProbe struct {
	interval
	position int64
}

// history is what the clients of one shard have seen. Its lists are in the order of the responses.
type history struct {
	startTime    time.Time
	transactions []acknowledgedTransaction
	probes       []positionProbe
}

func (h *history) addRecord(record workload.Record) {
	if record.Outcome == workload.OutcomeAcknowledged {
		times := interval{record.SentAt.Sub(h.startTime), record.FinishedAt.Sub(h.startTime)}
		h.transactions = append(h.transactions, acknowledgedTransaction{times, record.RequestID, record.ChangeCount})
	}
}

func (h *history) probePositions(ctx context.Context, gatewayDSN string) {
	pollDatabase(ctx, gatewayDSN, probeInterval, func(connection *pgx.Conn) error {
		var text string
		sentAt := time.Since(h.startTime)
		err := connection.QueryRow(ctx, "SHOW lagproof.write_position", pgx.QueryExecModeSimpleProtocol).Scan(&text)
		if position, _ := strconv.ParseInt(text, 10, 64); position > 0 {
			h.probes = append(h.probes, positionProbe{interval{sentAt, time.Since(h.startTime)}, position})
		}
		return err
	})
}

// findMissing returns the acknowledged transactions of which a copy has no scan, by request identifier.
func (h *history) findMissing(ctx context.Context, connection *pgx.Conn, scanCount int) (map[int64]bool, error) {
	requestIDs := make([]int64, len(h.transactions))
	for index, transaction := range h.transactions {
		requestIDs[index] = transaction.requestID
	}
	rows, _ := connection.Query(ctx, `
		SELECT request_id, coalesce(count, 0) FROM unnest($1::bigint[]) AS request_id
		LEFT JOIN (SELECT request_id, count(*) FROM scan_event GROUP BY 1) AS stored USING (request_id)
		WHERE count IS DISTINCT FROM $2`, requestIDs, scanCount)
	var requestID, storedCount int64
	isMissing := map[int64]bool{}
	_, err := pgx.ForEachRow(rows, []any{&requestID, &storedCount}, func() error {
		if storedCount > 0 {
			return fmt.Errorf("transaction %d has %d scans; expected %d", requestID, storedCount, scanCount)
		}
		isMissing[requestID] = true
		return nil
	})
	return isMissing, err
}

// checkLoss requires that the transactions in isLost are those that the old primary logged after finalPosition.
//
// Positions count row changes. So the changes that survive after a probe must fit between its position and
// finalPosition, as must those that were lost before a probe. Transactions that overlap a probe are not counted.
func (h *history) checkLoss(isLost map[int64]bool, finalPosition int64, promotionTime time.Time) error {
	promotedAt := promotionTime.Sub(h.startTime)
	keptProbe, lostProbe := h.findProbesAround(finalPosition, promotedAt)
	if keptProbe == nil || lostProbe == nil {
		return fmt.Errorf("no two probes enclose position %d; cut the site off for %s before destroying it",
			finalPosition, 2*probeInterval)
	}
	var keptChangeCount, lostChangeCount int64
	firstLossAt := time.Duration(math.MaxInt64)
	for _, transaction := range h.transactions {
		switch isMissing, isOfNewPrimary := isLost[transaction.requestID], transaction.finishedAt > promotedAt; {
		case isOfNewPrimary && isMissing:
			return fmt.Errorf("transaction %d is lost although the new primary acknowledged it", transaction.requestID)
		case isOfNewPrimary:
		case isMissing && transaction.finishedAt < keptProbe.sentAt:
			return fmt.Errorf("transaction %d is lost although it precedes position %d",
				transaction.requestID, finalPosition)
		case isMissing:
			firstLossAt = min(firstLossAt, transaction.finishedAt)
			if transaction.finishedAt < lostProbe.sentAt {
				lostChangeCount += transaction.changeCount
			}
		case transaction.sentAt > min(firstLossAt, lostProbe.finishedAt):
			return fmt.Errorf("transaction %d survives although it follows a lost position", transaction.requestID)
		case transaction.sentAt > keptProbe.finishedAt:
			keptChangeCount += transaction.changeCount
		}
	}
	lowest, highest := keptProbe.position+keptChangeCount, lostProbe.position-lostChangeCount
	if finalPosition < lowest || finalPosition > highest {
		return fmt.Errorf("the surviving transactions end at a position from %d to %d; promote reported %d",
			lowest, highest, finalPosition)
	}
	if !slices.ContainsFunc(h.transactions, func(t acknowledgedTransaction) bool { return t.sentAt > promotedAt }) {
		return errors.New("no transaction was acknowledged after the promotion")
	}
	return nil
}

// findProbesAround returns the last probe of the old primary up to finalPosition and its first one after it, or nil.
func (h *history) findProbesAround(finalPosition int64, promotedAt time.Duration) (kept, lost *positionProbe) {
	for _, probe := range h.probes {
		if probe.position <= finalPosition {
			kept = &probe
		} else if probe.finishedAt < promotedAt {
			return kept, &probe
		}
	}
	return kept, nil
}
