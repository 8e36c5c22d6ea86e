package fence

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// rateWindow is the least time over which SequenceHistory measures a rate, once it has samples that old.
	rateWindow = time.Minute
	// rateFactor allows for a primary whose load rose after the last sample.
	rateFactor = 2
)

// SequenceSample is the state of the primary's sequences at one time of the replica's clock.
type SequenceSample struct {
	Time      time.Time          `json:"time"`
	Sequences []catalog.Sequence `json:"sequences"`
}

// SequenceHistory is what a replica knows about the values that the primary has handed out. The log has only stored
// ones.
type SequenceHistory struct {
	Oldest SequenceSample `json:"oldest"`
	Middle SequenceSample `json:"middle"`
	Latest SequenceSample `json:"latest"`
}

// AddSample returns the history whose latest sample is sample.
func (h SequenceHistory) AddSample(sample SequenceSample) SequenceHistory {
	if h.Oldest.Time.IsZero() {
		h.Oldest, h.Middle = sample, sample
	} else if sample.Time.Sub(h.Middle.Time) >= rateWindow {
		h.Oldest, h.Middle = h.Middle, sample
	}
	h.Latest = sample
	return h
}

func indexSequences(sequences []catalog.Sequence) map[change.TableName]int64 {
	values := make(map[change.TableName]int64, len(sequences))
	for _, sequence := range sequences {
		values[sequence.Name] = sequence.LastValue
	}
	return values
}

// SequenceAdvance is the state that a promotion gives one sequence.
type SequenceAdvance struct {
	Name      change.TableName `json:"name"`
	LastValue int64            `json:"last_value"`
	// Margin is the number of values that are skipped after the furthest known one.
	Margin int64 `json:"margin"`
	// IsReduced is true if the sequence has too few values left for the full margin, and skips half of them.
	IsReduced bool `json:"is_reduced,omitempty"`
}

type sequenceDefinition struct {
	Schema, Name                  string
	Increment, MinValue, MaxValue int64
	// ColumnLimits has the largest value of each narrow column that the sequence feeds.
	ColumnLimits []int64
	Cycles       bool
	OID          uint32
}

// canWrapFrom reports whether the sequence can pass the end of its range after value, without overflowing a column.
func (d sequenceDefinition) canWrapFrom(value int64) bool {
	return d.Cycles && value >= d.MinValue && value <= d.MaxValue &&
		!slices.ContainsFunc(d.ColumnLimits, func(limit int64) bool { return d.MaxValue > limit || d.MinValue < -limit-1 })
}

// getBounds returns the ends of the range in the order in which the sequence reaches them.
func (d sequenceDefinition) getBounds() (first, last int64) {
	if d.Increment < 0 {
		return d.MaxValue, d.MinValue
	}
	return d.MinValue, d.MaxValue
}

// countSteps returns how many increments lie between first and last, which must not precede it.
func (d sequenceDefinition) countSteps(first, last int64) uint64 {
	if d.Increment < 0 {
		return uint64(first-last) / uint64(-d.Increment)
	}
	return uint64(last-first) / uint64(d.Increment)
}

// newAdvance returns an advance without LastValue, whose Margin is at most maxMargin.
func (d sequenceDefinition) newAdvance(margin float64, maxMargin uint64) SequenceAdvance {
	advance := SequenceAdvance{
		Name: change.TableName{Schema: d.Schema, Table: d.Name}, Margin: int64(maxMargin), IsReduced: true,
	}
	if margin < float64(advance.Margin) {
		advance.Margin, advance.IsReduced = int64(margin), false
	}
	return advance
}

// planAdvance skips margin values after the furthest of knownValues, of which the first is within the sequence's range.
// The result is a whole number of increments from the last of them, because shards can interleave their values.
func (d sequenceDefinition) planAdvance(margin float64, knownValues ...int64) SequenceAdvance {
	furthest := knownValues[0]
	for _, value := range knownValues {
		if (value > furthest) == (d.Increment > 0) {
			furthest = min(max(value, d.MinValue), d.MaxValue)
		}
	}
	// The differences wrap around in int64, and are exact in uint64.
	if base := knownValues[len(knownValues)-1]; d.Increment > 0 && base >= d.MinValue && base < furthest {
		furthest -= int64(uint64(furthest-base) % uint64(d.Increment))
	} else if d.Increment < 0 && base <= d.MaxValue && base > furthest {
		furthest += int64(uint64(base-furthest) % uint64(-d.Increment))
	}
	// A column that the sequence has already outgrown limits nothing.
	for _, limit := range d.ColumnLimits {
		if furthest <= limit && furthest >= -limit {
			d.MinValue, d.MaxValue = max(d.MinValue, -limit), min(d.MaxValue, limit)
		}
	}
	_, last := d.getBounds()
	advance := d.newAdvance(margin, d.countSteps(furthest, last)/2)
	advance.LastValue = furthest + advance.Margin*d.Increment
	return advance
}

// PlanSequenceAdvances moves each sequence past this copy's value and the primary's last known one. It skips minMargin
// values, and rateFactor times as many as the primary would have handed out between that sample and now.
func PlanSequenceAdvances(
	ctx context.Context, querier postgres.Querier, history SequenceHistory, minMargin int64, now time.Time,
) ([]SequenceAdvance, error) {
	return planSequenceAdvances(ctx, querier, history, minMargin, now, false)
}

// planSequenceAdvances reads no table of the application unless readsRows is true.
func planSequenceAdvances(
	ctx context.Context, querier postgres.Querier, history SequenceHistory, minMargin int64, now time.Time,
	readsRows bool,
) ([]SequenceAdvance, error) {
	sequences, err := LoadSequences(ctx, querier)
	if err != nil {
		return nil, err
	}
	rows, _ := querier.Query(ctx, `
		SELECT nspname, relname, seqincrement, seqmin, seqmax, limits, seqcycle, seqrelid
		FROM lagproof.sequence_definition JOIN pg_class ON pg_class.oid = seqrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
		LEFT JOIN lagproof.list_sequence_limits() AS narrow ON narrow.sequence_oid = seqrelid
		WHERE `+catalog.UserSchemaCondition+` ORDER BY nspname, relname`)
	definitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sequenceDefinition])
	if err != nil {
		return nil, fmt.Errorf("read lagproof.sequence_definition: %w", err)
	}
	own, oldest, latest :=
		indexSequences(sequences), indexSequences(history.Oldest.Sequences), indexSequences(history.Latest.Sequences)
	windowSeconds := max(1, history.Latest.Time.Sub(history.Oldest.Time).Seconds())
	advances := make([]SequenceAdvance, len(definitions))
	for index, definition := range definitions {
		name := change.TableName{Schema: definition.Schema, Table: definition.Name}
		knownValues, margin := []int64{own[name]}, float64(minMargin)
		if latestValue, isSampled := latest[name]; isSampled {
			knownValues = append(knownValues, latestValue)
			if oldestValue, hasRate := oldest[name]; hasRate {
				valuesPerSecond := max(0,
					(float64(latestValue)-float64(oldestValue))/float64(definition.Increment)) / windowSeconds
				margin += math.Ceil(rateFactor * valuesPerSecond * max(0, now.Sub(history.Latest.Time).Seconds()))
			}
		}
		advances[index] = definition.planAdvance(margin, knownValues...)
		if latestValue, isSampled := latest[name]; isSampled && definition.canWrapFrom(latestValue) {
			advances[index], err = definition.planCyclicAdvance(ctx, querier, margin, own[name], latestValue, readsRows)
			if err != nil {
				return nil, fmt.Errorf("find unused values of sequence %s: %w", name, err)
			}
		}
	}
	return advances, nil
}

// AdvanceSequences moves the sequences of a replica past its rows, and stages the result of PlanSequenceAdvances.
func AdvanceSequences(
	ctx context.Context, transaction pgx.Tx, history SequenceHistory, minMargin int64,
) ([]SequenceAdvance, error) {
	if _, err := transaction.Exec(ctx, "SELECT lagproof.advance_sequences()"); err != nil {
		return nil, fmt.Errorf("advance the sequences: %w", err)
	}
	advances, err := planSequenceAdvances(ctx, transaction, history, minMargin, time.Now(), true)
	if err != nil {
		return nil, err
	}
	sequences := make([]catalog.Sequence, len(advances))
	for index, advance := range advances {
		sequences[index] = catalog.Sequence{Name: advance.Name, LastValue: advance.LastValue, IsCalled: true}
	}
	return advances, StageSequences(ctx, transaction, sequences)
}

// RecordSequenceSample saves the primary's sequences on a replica, for lagproof.release_sequences. It waits for no row.
func RecordSequenceSample(ctx context.Context, database Database, sequences []catalog.Sequence) error {
	var schemas, names []string
	var lastValues []int64
	for _, sequence := range sequences {
		if sequence.IsCalled {
			schemas, names = append(schemas, sequence.Name.Schema), append(names, sequence.Name.Table)
			lastValues = append(lastValues, sequence.LastValue)
		}
	}
	options := pgx.TxOptions{
		BeginQuery: "BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL idle_in_transaction_session_timeout = '5s'",
	}
	return pgx.BeginTxFunc(ctx, database, options, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, `
			UPDATE lagproof.stopped_sequence SET sampled_value = changed.value FROM (
				SELECT relation, value FROM unnest($1::name[], $2::name[], $3::bigint[]) AS sample (nspname, relname, value)
				JOIN pg_namespace USING (nspname) JOIN pg_class ON (pg_class.relname, relnamespace) = (sample.relname, pg_namespace.oid)
				JOIN lagproof.stopped_sequence ON relation = pg_class.oid
				WHERE sampled_value IS DISTINCT FROM value AND (cycles OR relation IN (SELECT lagproof.list_estimated_sequences()))
				FOR UPDATE OF stopped_sequence SKIP LOCKED
			) AS changed WHERE stopped_sequence.relation = changed.relation`, schemas, names, lastValues)
		return err
	})
}
