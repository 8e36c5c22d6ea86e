package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	sequenceRoundCount = 3
	// sequenceCount makes a source lock its sequences, on several sessions.
	sequenceCount = 1700
	// maxSequenceValue bounds the absolute values that a run can take. A sequence beyond it has not been restored.
	maxSequenceValue = 1_000_000
	// sequenceDefinitionsSQL digests the definitions of the run's sequences.
	sequenceDefinitionsSQL = `SELECT md5(string_agg(format('%s', (relname, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle)),
		'' ORDER BY relname)) FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relname LIKE 'ticket\_%'`
)

var createSequencesSQL = fmt.Sprintf(`
	CREATE TABLE ticket (sequence_index integer, value bigint);
	SELECT format('CREATE SEQUENCE ticket_%%s %%s', n, (ARRAY['', 'CACHE 10', 'INCREMENT -1', 'AS integer INCREMENT 5 START 7', 'CYCLE'])[1 + n %% 5])
	FROM generate_series(0, %d) AS n \gexec
	CREATE TABLE sequence_definitions AS %s;
`, sequenceCount-1, sequenceDefinitionsSQL)

// ticket is one value of one sequence.
type ticket struct {
	sequenceIndex int
	value         int64
}

// ticketReceipt is the acknowledgement of a ticket.
type ticketReceipt struct {
	ticket
	node           string
	sentAt, doneAt time.Time
	// isStored is false if the transaction wrote no row. PostgreSQL can then repeat the value after a crash or failover.
	isStored bool
}

// generateSequenceSchedule cuts over, rehearses and rolls back with faults in the pause, while clients of the gateways and of
// both sites take values of many sequences.
func generateSequenceSchedule(seed uint64) schedule {
	plan := generateMixedSchedule(seed)
	random := rand.New(rand.NewPCG(seed, 25))
	plan.setupSQL, plan.changesSchema, plan.settings = createSequencesSQL, false, nil
	plan.checkState, plan.steps = (*run).checkSequences, []step{{waitsForMatch: true}}
	for range sequenceRoundCount {
		plan.steps = append(plan.steps, step{
			activity: activityTickets, action: chooseItem(random, actionRollback, actionRequiredRehearsal), waitsForMatch: true,
		})
		for _, stage := range []string{stageFenced, stageFenced, stageSwitched} {
			plan.steps = append(plan.steps, step{
				activity: activityTickets, faults: []fault{generateCutoverInterruption(random)}, action: actionCutover,
				cutoverStage: stage, waitsForMatch: true,
			})
		}
	}
	return plan
}

func (a *activityClients) startTickets() {
	for _, site := range devcluster.SitesWithStandby {
		for _, route := range []writeRoute{a.getGatewayRoute(site), a.getDirectRoute(site, history.NoEpoch)} {
			for _, isStored := range []bool{true, false} {
				a.repeatAction(15*time.Millisecond, func(c *client, ctx context.Context) { c.takeTicket(ctx, route, isStored) })
			}
		}
	}
}

// takeTicket prefers a few sequences, and leaves the last ones unused.
func (c *client) takeTicket(ctx context.Context, route writeRoute, isStored bool) {
	connection := c.getConnection(ctx, route.dsn)
	if connection == nil {
		return
	}
	receipt := ticketReceipt{node: route.node, sentAt: time.Now(), isStored: isStored}
	receipt.sequenceIndex = c.random.IntN(chooseItem(c.random, 5, sequenceCount-10))
	statement := fmt.Sprintf("SELECT nextval('ticket_%d')", receipt.sequenceIndex)
	if isStored {
		statement = fmt.Sprintf("INSERT INTO ticket VALUES (%d, (%s)) RETURNING value", receipt.sequenceIndex, statement)
	}
	if connection.QueryRow(ctx, statement, pgx.QueryExecModeSimpleProtocol).Scan(&receipt.value) == nil {
		receipt.doneAt = time.Now()
		c.run.updateHistory(func(*history.History) { c.run.ticketReceipts = append(c.run.ticketReceipts, receipt) })
	}
}

// checkSequences requires that the primary has every sequence as it was defined, and that no value was given twice.
func (r *run) checkSequences(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, r.endpoints.Shards[0].Gateway)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close(ctx) }()
	var isUnchanged bool
	if err := connection.QueryRow(ctx, "SELECT md5 = ("+sequenceDefinitionsSQL+") FROM sequence_definitions").Scan(&isUnchanged); err != nil {
		return err
	} else if !isUnchanged {
		r.recordLoss("a sequence of the primary has another definition than it was created with")
	}
	receipt := ticketReceipt{node: "the primary", sentAt: time.Now(), doneAt: time.Now(), isStored: true}
	rows, _ := connection.Query(ctx, // ForEachRow returns the error.
		"INSERT INTO ticket SELECT n, nextval('ticket_' || n) FROM generate_series(0, $1::integer) AS n RETURNING *", sequenceCount-6)
	_, err = pgx.ForEachRow(rows, []any{&receipt.sequenceIndex, &receipt.value}, func() error {
		r.ticketReceipts = append(r.ticketReceipts, receipt)
		return nil
	})
	r.checkTicketReceipts()
	return err
}

func (r *run) checkTicketReceipts() {
	var faults []history.Fault
	r.updateHistory(func(h *history.History) { faults = slices.Clone(h.Faults) })
	earlierReceipts := map[ticket]ticketReceipt{}
	for _, receipt := range r.ticketReceipts {
		earlier, isRepeated := earlierReceipts[receipt.ticket]
		earlierReceipts[receipt.ticket] = receipt
		mayRepeat := isRepeated && !earlier.isStored && slices.ContainsFunc(faults, func(fault history.Fault) bool {
			return fault.CanFailWrites && fault.InjectedAt.Before(receipt.doneAt) && earlier.sentAt.Before(fault.RecoveredAt)
		})
		if isRepeated && !mayRepeat || max(receipt.value, -receipt.value) > maxSequenceValue {
			r.recordLoss("sequence ticket_%d gave the value %d at %s to %s; its earlier receipt is %+v",
				receipt.sequenceIndex, receipt.value, receipt.doneAt.Format(time.StampMilli), receipt.node, earlier)
			break
		}
	}
	r.coverage["values of sequences"] = len(r.ticketReceipts)
}
