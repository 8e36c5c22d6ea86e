package verify

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// markerTimeout bounds the commit of a marker, so that a stalled connection is replaced.
const markerTimeout = 5 * time.Second

// Verifier compares the copies of a shard during one epoch, for one set of sites.
type Verifier struct {
	service *Service
	env     *host.Environment
	state   topology.State
	// ctx ends when the verifier stops.
	ctx      context.Context
	tasks    sync.WaitGroup
	progress host.Watched[progress]
	// retainedPositions is a set of *change.Position, after each of which no checkpoint is released.
	retainedPositions sync.Map
	// replacedOIDs is the set of ledger.Backup.ReplacedOIDs.
	replacedOIDs sync.Map
	// keyRequests is the set of the replicaTable values of RequireKeys.
	keyRequests sync.Map
	// No replica is compared before isBackupRestored.
	isBackupRestored host.Watched[bool]
	markerTimes      host.Watched[markerTimes]
}

// markerTimes has the server's times just before the last two periodic markers, and the local time after the last.
type markerTimes struct{ previous, latest, emittedAt time.Time }

// progress is replaced by copy on write.
type progress struct {
	// copies is keyed by site and includes the primary.
	copies map[string]copyProgress
	// decidedPosition is the highest position with a match or mismatch.
	decidedPosition change.Position
	lastMatch       verdict.Decision
	lastMatchTime   time.Time
}

type copyProgress struct {
	checkpoint digest.Checkpoint
	// decision compares checkpoint with that of the primary alone.
	decision   verdict.Decision
	comparedAt time.Time
	// primarySealedAt is when the primary sealed the position of checkpoint.
	primarySealedAt time.Time
	// receivedAt is when the last checkpointBatch arrived.
	receivedAt time.Time
	// The next four describe the last localized checkpoint.
	cursorInstanceID uint64
	isCursorInResync bool
	cursor           ledger.Cursor
	outcomes         map[change.TableName]localize.Outcome
	// releasablePosition is the last position that the comparison of this copy no longer needs.
	releasablePosition change.Position
	// advancedAt is when the copy last raised releasablePosition, or passed a checkpoint that had been released.
	advancedAt time.Time
	refusals   ledger.Refusals
	isCopying  bool
	err        error
}

func newVerifier(ctx context.Context, service *Service, state topology.State) *Verifier {
	verifier := &Verifier{service: service, env: service.env, state: state, ctx: ctx}
	verifier.progress.Update(func(current *progress) { current.copies = map[string]copyProgress{} })
	return verifier
}

func (v *Verifier) startTasks() {
	if start, isFound := v.state.FindEpochStart(v.state.Epoch); isFound {
		v.startCutoverEvidence(start)
	}
	v.startTask("emit checkpoint markers", v.emitPeriodicMarker)
	v.startTask("read the primary's checkpoints", v.trackError(v.state.PrimarySite, v.followPrimary))
	v.startTask("release the primary's checkpoints", v.releasePrimary)
	v.startTask("back up the primary's mismatches", v.maintainBackup)
	v.startTask("clear the primary's damage marks", v.clearPrimaryDamage)
	v.startTask("prune verdicts", v.pruneHistory)
	for _, site := range v.GetReplicaSites() {
		if agent, isFound := v.env.Config.FindAgent(v.env.Node.Shard, site); isFound {
			comparer := &replicaComparer{verifier: v, agent: agent}
			v.startTask("compare "+site, v.trackError(site, comparer.followReplica))
			v.startTask("release the checkpoints of "+site, comparer.releaseReplica)
			v.startTask("send the horizon to "+site, comparer.sendHorizon)
			v.startTask("send the overwritten mismatches to "+site, comparer.sendOverwritten)
			v.startTask("clear the damage marks of "+site, comparer.clearReplicaDamage)
			v.startTask("connect to "+site, comparer.keepConnectionsOpen)
			v.startTask("finish the resync of "+site, comparer.finishResync)
			v.startFiniteTask("import the history of "+site, comparer.importHistory)
		}
	}
}

func (v *Verifier) startTask(operation string, attempt func(context.Context) error) {
	v.tasks.Go(func() { host.RunWithRetry(v.ctx, v.env.Logger, operation, attempt) })
}

// startFiniteTask repeats attempt until it succeeds once.
func (v *Verifier) startFiniteTask(operation string, attempt func(context.Context) error) {
	v.startTask(operation, func(ctx context.Context) error {
		err := attempt(ctx)
		if err == nil {
			<-ctx.Done()
		}
		return err
	})
}

// trackError makes the failures of attempt appear in the status of site.
func (v *Verifier) trackError(site string, attempt func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		err := attempt(ctx)
		v.updateCopy(site, func(current *copyProgress) { current.err = err })
		return err
	}
}

func (v *Verifier) updateCopy(site string, modify func(*copyProgress)) {
	v.progress.Update(func(current *progress) {
		updated := current.copies[site]
		modify(&updated)
		current.copies = maps.Clone(current.copies)
		current.copies[site] = updated
	})
}

func (v *Verifier) emitPeriodicMarker(ctx context.Context) error {
	nextTime := time.Now().Add(v.env.Config.Verify.CheckpointInterval)
	// A closed fence refuses markers for the duration of a cutover attempt.
	if err := v.emitTimedMarker(ctx); err != nil && !fence.IsRefusal(err) {
		return err
	}
	return host.Sleep(ctx, time.Until(nextTime))
}

// emitTimedMarker emits a checkpoint and records it in markerTimes.
func (v *Verifier) emitTimedMarker(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	var serverTime time.Time
	if err := v.service.markerPool.QueryRow(ctx, "SELECT clock_timestamp()").Scan(&serverTime); err != nil {
		return err
	}
	previous, _ := v.markerTimes.Get()
	if err := v.emitMarker(ctx, control.NewPeriodicCheckpoint(previous.latest, serverTime)); err != nil {
		return err
	}
	v.markerTimes.Update(func(times *markerTimes) {
		*times = markerTimes{previous: times.latest, latest: serverTime, emittedAt: time.Now()}
	})
	return nil
}

func (v *Verifier) emitMarker(ctx context.Context, marker change.Marker) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	return control.EmitMarker(ctx, v.service.markerPool, marker)
}

// getFirstPosition returns the lowest position to compare. Before the final position of the previous
// epoch this copy was a replica, so using it as the reference there would name the wrong outliers.
func (v *Verifier) getFirstPosition() change.Position {
	start, _ := v.state.FindEpochStart(v.state.Epoch)
	return max(start.FinalPositions[v.env.Node.Shard], 1)
}

// followPrimary records every checkpoint of the primary, so that one that no replica seals has a verdict too.
func (v *Verifier) followPrimary(ctx context.Context) error {
	for after := v.getFirstPosition() - 1; ; {
		checkpoints, err := v.service.hasher.ListCheckpoints(ctx, after, maxCheckpointBatchSize)
		if err != nil {
			return err
		}
		for _, checkpoint := range checkpoints {
			if err := v.recordComparison(v.state.PrimarySite, checkpoint, checkpoint); err != nil {
				return err
			}
			if err := v.saveTableNames(ctx, checkpoint); err != nil {
				return err
			}
			after = checkpoint.Position
		}
		v.updateCopy(v.state.PrimarySite, func(current *copyProgress) { current.releasablePosition = after - 1 })
	}
}

// recordComparison stores what the primary and the copy at site sealed at one position, and publishes the resulting
// verdict.
func (v *Verifier) recordComparison(site string, primary, checkpoint digest.Checkpoint) error {
	part := verdict.Record{
		Position: primary.Position, Epoch: v.state.Epoch, PrimarySite: v.state.PrimarySite, Sites: v.state.Sites,
		Checkpoints: map[string]digest.Checkpoint{v.state.PrimarySite: primary, site: checkpoint},
	}
	record, isNewlyDecided, err := v.service.ledger.MergeRecord(part)
	if err != nil {
		return err
	}
	decision := record.Decide()
	if isNewlyDecided {
		v.env.Logger.Debug("verdict", "shard", v.env.Node.Shard, "epoch", record.Epoch, "position", record.Position,
			"verdict", decision.Verdict, "sites", strings.Join(record.Sites, ","))
		v.service.metrics.observeVerdict(decision.Verdict, time.Since(primary.SealedAt))
	}
	v.updateCopy(site, func(current *copyProgress) {
		current.checkpoint, current.decision, current.comparedAt, current.err =
			checkpoint, part.DecideCopy(site), time.Now(), nil
		current.primarySealedAt = primary.SealedAt
	})
	v.progress.Update(func(current *progress) {
		if decision.Verdict != verdict.Pending {
			current.decidedPosition = max(current.decidedPosition, decision.Position)
		}
		if decision.Verdict == verdict.Match && decision.Position > current.lastMatch.Position {
			current.lastMatch, current.lastMatchTime = decision, primary.SealedAt
			if isNewlyDecided {
				current.lastMatchTime = time.Now()
			}
		}
	})
	return nil
}
