package logstore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/lostchange"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

var errFenceReached = errors.New("the slot has reached the transaction that fenced the copy")

// lostEpochSaver copies to lagproof.lost_change what its site committed after the last position that a promotion
// kept: first from the site's log, and then from the slot, up to the transaction that fenced the copy.
type lostEpochSaver struct {
	*Service
	epoch       uint64
	plan        topology.ShardPromotion
	transaction pgx.Tx
	// position is the last one saved, and incompleteReason explains the first gap.
	position         change.Position
	incompleteReason string
	rows             [][]any
}

// saveLostEpochs must precede the removal of the slot.
func (s *Service) saveLostEpochs(ctx context.Context, known topology.State) error {
	for _, start := range known.EpochStarts {
		if start.Promotion == nil || start.PreviousSite != s.env.Node.Site || known.Phase != topology.PhaseRunning {
			continue
		}
		plan := start.Promotion.Shards[s.env.Node.Shard]
		saver := &lostEpochSaver{Service: s, epoch: start.Epoch - 1, plan: plan, position: plan.FinalPosition}
		if err := saver.saveEpoch(ctx); err != nil {
			return fmt.Errorf("save the unreplicated transactions of epoch %d: %w", saver.epoch, err)
		}
	}
	return nil
}

func (s *lostEpochSaver) saveEpoch(ctx context.Context) error {
	connection, err := postgres.Connect(ctx, s.env.GetDatabase(), "log store")
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	state, err := waitUntilFenced(ctx, connection)
	if err != nil {
		return err
	}
	var isSaved bool
	if err := connection.QueryRow(
		ctx, "SELECT EXISTS (SELECT FROM lagproof.lost_epoch WHERE epoch = $1)", s.epoch,
	).Scan(&isSaved); err != nil || isSaved {
		return err
	}
	stored, err := readAnchor(ctx, connection)
	if err != nil {
		return err
	}
	ranges, tail, err := s.describeSiteLog(ctx, stored.Point)
	if err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		s.transaction = transaction
		if err := s.saveRanges(ctx, ranges); err != nil {
			return err
		}
		if err := s.saveSlot(ctx, state, stored, tail); err != nil {
			return err
		}
		if err := s.flushRows(ctx); err != nil {
			return err
		}
		s.env.Logger.Warn("saving the transactions that a promotion left out; see lagproof lost-changes",
			"epoch", s.epoch, "position_count", s.position-s.plan.FinalPosition,
			"incomplete_reason", s.incompleteReason)
		_, err := transaction.Exec(ctx, "INSERT INTO lagproof.lost_epoch VALUES ($1, $2)", s.epoch, s.incompleteReason)
		return err
	})
}

// saveAbandonedChanges saves the log between the positions after and through under AbandonedEpoch.
func (s *Service) saveAbandonedChanges(ctx context.Context, after, through change.Position) error {
	connection, err := postgres.Connect(ctx, s.env.GetDatabase(), "log store")
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	var ranges changelog.SurvivingLog
	for _, store := range s.describeStores(ctx, append([]config.Node{s.env.Node}, s.peers...), noTimeout) {
		ranges = append(ranges, store.Response.Ranges...)
	}
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		saver := &lostEpochSaver{
			Service: s, epoch: lostchange.AbandonedEpoch, plan: topology.ShardPromotion{StartPosition: through}, transaction: transaction,
		}
		// An earlier attempt can have saved them.
		err := transaction.QueryRow(ctx, "SELECT greatest(max(position), $2) FROM lagproof.lost_change WHERE epoch = $1",
			lostchange.AbandonedEpoch, uint64(after)).Scan(&saver.position)
		if err == nil {
			err = saver.saveRanges(ctx, ranges)
		}
		if err == nil {
			err = saver.flushRows(ctx)
		}
		if saver.position < through {
			saver.recordGap(fmt.Sprintf("no reachable log store held the changes after position %d", saver.position))
		}
		if err == nil && saver.incompleteReason != "" {
			_, err = transaction.Exec(ctx, "INSERT INTO lagproof.lost_epoch VALUES ($1, $2) ON CONFLICT DO NOTHING",
				lostchange.AbandonedEpoch, saver.incompleteReason)
		}
		return err
	})
}

// waitUntilFenced also waits through the installation on a database that returned empty.
func waitUntilFenced(ctx context.Context, querier postgres.Querier) (fence.State, error) {
	for {
		_, err := control.ReadPosition(ctx, querier)
		var state fence.State
		if err == nil {
			state, err = fence.Read(ctx, querier)
		}
		if state.Mode == fence.ModeReplica || err != nil && !errors.Is(err, control.ErrNotInstalled) {
			return state, err
		}
		if err := host.Sleep(ctx, leasePollInterval); err != nil {
			return state, err
		}
	}
}

// describeSiteLog returns the ranges and the tail of the site's stores. It waits up to log.missing_store_timeout
// for the other store, unless this one holds the log from the final position to the anchor.
func (s *lostEpochSaver) describeSiteLog(
	ctx context.Context, stored segment.Point,
) (changelog.SurvivingLog, segment.Point, error) {
	for deadline := time.Now().Add(s.env.Config.Log.MissingStoreTimeout); ; {
		var ranges changelog.SurvivingLog
		var tail segment.Point
		var isStoreMissing bool
		for _, store := range s.describeStores(ctx, append([]config.Node{s.env.Node}, s.peers...), peerTimeout) {
			ranges, tail = append(ranges, store.Response.Ranges...), protocol.SelectLater(tail, store.Response.Tail)
			isStoreMissing = isStoreMissing || store.Err != nil
		}
		isComplete := stored.Position > 0 && ranges.FindEnd(s.plan.Generation, s.plan.FinalPosition) >= stored.Position
		if isComplete || !isStoreMissing || time.Now().After(deadline) {
			return ranges, tail, ctx.Err()
		}
		if err := host.Sleep(ctx, leasePollInterval); err != nil {
			return nil, tail, err
		}
	}
}

func (s *lostEpochSaver) saveRanges(ctx context.Context, ranges changelog.SurvivingLog) error {
	slices.SortFunc(ranges, func(left, right segment.Range) int { return cmp.Compare(left.After, right.After) })
	for _, storedRange := range ranges {
		storedRange.After = max(storedRange.After, s.position)
		if storedRange.After < min(storedRange.Through, s.plan.StartPosition) {
			err := s.readSiteLog(ctx, storedRange, func(fragment *change.Transaction) error {
				return s.saveFragment(ctx, fragment)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *lostEpochSaver) saveSlot(ctx context.Context, state fence.State, stored anchor, tail segment.Point) error {
	if state.Phase != fence.PhaseSuperseded {
		// A replica that has no record of the epoch either never opened it or has lost its disk.
		if state.Phase != fence.PhaseReady {
			s.recordGap("the database lost its disk, so only what a log store had read is saved")
		}
		return nil
	}
	start := stored.Point
	if tail.Epoch == s.epoch {
		start = protocol.SelectLater(start, tail)
	}
	sequence := sequencer{
		point: start, firstEpoch: s.epoch,
		emit: func(fragment *change.Transaction) error { return s.saveFragment(ctx, fragment) },
	}
	stream := capture.NewStream(capture.Options{
		Database: s.env.GetDatabase(), Slot: s.slotName, SpoolDirectory: s.spoolDirectory, After: start.Cursor,
	})
	err := stream.Run(ctx, func(batch []*change.Transaction) error {
		for _, fragment := range batch {
			if slices.ContainsFunc(fragment.Changes, isResyncStart) {
				return errFenceReached
			}
			if err := sequence.addFragment(fragment); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, capture.ErrContinuity) || errors.Is(err, errReplayWithheld) {
		s.recordGap(fmt.Sprintf("the changes after position %d cannot be decoded: %v", s.position, err))
	} else if !errors.Is(err, errFenceReached) {
		return err
	}
	return nil
}

// isResyncStart reports whether row is the update of lagproof.position with which a superseded primary is fenced.
func isResyncStart(row change.Change) bool {
	if !control.IsPositionChange(row) {
		return false
	}
	state := lostchange.DecodeColumns(row.Relation, row.New, false)["state"]
	return state != nil && *state == string(control.StateResyncRequired)
}

func (s *lostEpochSaver) recordGap(reason string) {
	s.incompleteReason = cmp.Or(s.incompleteReason, reason)
}

func (s *lostEpochSaver) saveFragment(ctx context.Context, fragment *change.Transaction) error {
	if fragment.StartPosition > s.position {
		s.recordGap(fmt.Sprintf("the site's log has a gap after position %d", s.position))
	}
	for index := range fragment.Changes {
		lost, isApplicationChange := lostchange.NewChange(fragment, index)
		if !isApplicationChange || lost.Position <= s.position {
			continue
		}
		lost.Shard, lost.Site = s.env.Node.Shard, s.env.Node.Site
		content, err := json.Marshal(lost)
		if err != nil {
			return err
		}
		s.rows = append(s.rows, []any{s.epoch, uint64(lost.Position), string(content)})
	}
	s.position = max(s.position, fragment.EndPosition())
	if len(s.rows) < lostChangeBatchSize {
		return nil
	}
	return s.flushRows(ctx)
}

const lostChangeBatchSize = 1000

func (s *lostEpochSaver) flushRows(ctx context.Context) error {
	_, err := s.transaction.CopyFrom(ctx, pgx.Identifier{control.SchemaName, "lost_change"},
		[]string{"epoch", "position", "content"}, pgx.CopyFromRows(s.rows))
	s.rows = s.rows[:0]
	return err
}
