package cutover

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/rollforward"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// Endpoints of a Participant for a promotion.
const (
	// fenceEndpoint, which a Resolver serves too, reads the fence. It returns the zero State if there is none.
	fenceEndpoint rpc.Endpoint[rpc.Empty, fence.State] = "/cutover/fence"
	// sequencesEndpoint returns the sequences of an open primary.
	sequencesEndpoint rpc.Endpoint[rpc.Empty, []catalog.Sequence]  = "/cutover/sequences"
	survivorEndpoint  rpc.Endpoint[survivorRequest, survivorState] = "/cutover/survey"
	// catchUpEndpoint returns once the copy is streaming at exactly the position.
	catchUpEndpoint      rpc.Endpoint[change.Position, catchUpResult]          = "/cutover/catch-up"
	promoteReadyEndpoint rpc.Endpoint[attemptRequest, []fence.SequenceAdvance] = "/cutover/promote-ready"
)

const (
	sequenceHistoryFormatVersion = 1
	sequenceSampleInterval       = 2 * time.Second
	// readRegionSampleInterval applies to a replica that cannot be promoted.
	readRegionSampleInterval = 30 * time.Second
	// A sample of more than maxCheapSampleCount sequences waits for the backlog of a cutover.
	maxCheapSampleCount = 1000
)

const unenforcedIndexFormat = "unique index %s is still being built, and would admit duplicates; wait, or promote another site"

type catchUpResult struct {
	// HasDeviated is control.PositionRow.HasDeviated at the requested position.
	HasDeviated bool `json:"has_deviated,omitempty"`
}

type survivorRequest struct {
	PrimarySite    string `json:"primary_site"`
	TargetSite     string `json:"target_site"`
	SequenceMargin int64  `json:"sequence_margin"`
}

// survivorState is what a surviving copy holds and sees.
type survivorState struct {
	State       control.State   `json:"state"`
	Generation  uint64          `json:"generation"`
	Position    change.Position `json:"position"`
	CommitTime  time.Time       `json:"commit_time"`
	HasDeviated bool            `json:"has_deviated,omitempty"`
	// PreservedTables have quarantined rows of which the application may have overwritten a damaged version.
	PreservedTables []string `json:"preserved_tables,omitempty"`
	// ReachablePrimaryNode is a node through which the copy's agent reaches the primary's database, or empty.
	ReachablePrimaryNode string `json:"reachable_primary_node,omitempty"`
	// ReachableEnd is the highest position that the copy's agent can fetch over its own links.
	ReachableEnd change.Position `json:"reachable_end"`
	// The remaining fields are set on the target.
	UnenforcedIndexes  []string                `json:"unenforced_indexes,omitempty"`
	Sequences          []fence.SequenceAdvance `json:"sequences,omitempty"`
	SequenceSampleTime time.Time               `json:"sequence_sample_time,omitzero"`
	// UndecodedLoss describes the large objects and unlogged rows that it may lack.
	UndecodedLoss []string `json:"undecoded_loss,omitempty"`
}

func (p *Participant) registerPromotionEndpoints() {
	server := p.environment.Server
	sequencesEndpoint.Handle(server, func(ctx context.Context, _ rpc.Empty) ([]catalog.Sequence, error) {
		if p.GetStatus().Fence.Mode != fence.ModeOpen {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the copy is not an open primary")
		}
		// A restored primary's values would replace the later ones that its recovery needs.
		if isAccepting, err := fence.IsAcceptingWrites(ctx, p.pool); err != nil || !isAccepting {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the copy is not a confirmed primary")
		}
		return fence.LoadSequences(ctx, p.pool)
	})
	rollforward.SequenceHistoryEndpoint.Handle(server, func(context.Context, rpc.Empty) (fence.SequenceHistory, error) {
		return p.loadSequenceHistory(), nil
	})
	survivorEndpoint.Handle(server, p.describeSurvivor)
	catchUpEndpoint.Handle(server, func(ctx context.Context, finalPosition change.Position) (catchUpResult, error) {
		if _, err := waitForPosition(ctx, p.pool, finalPosition); err != nil {
			return catchUpResult{}, err
		}
		row, err := control.ReadPosition(ctx, p.pool)
		return catchUpResult{HasDeviated: row.HasDeviated}, err
	})
	promoteReadyEndpoint.Handle(server, p.markSurvivorReady)
	LostChangesEndpoint.Handle(server, p.sendLostChanges)
}

func (r *Resolver) reportFence(ctx context.Context, _ rpc.Empty) (fence.State, error) {
	state, err := r.readFence(ctx)
	if errors.Is(err, fence.ErrNotInstalled) {
		return fence.State{}, nil
	}
	return state, err
}

// findReachablePrimaryNode returns the name of a node that reads the fence of shard's database at site, or "". A node
// of another protocol version counts, because it runs and cannot be asked.
func findReachablePrimaryNode(
	ctx context.Context, configuration *config.Config, client *rpc.Client, shard, site string,
) string {
	ctx, cancel := context.WithTimeout(ctx, changelog.SurvivorTimeout)
	defer cancel()
	nodes := slices.Concat(configuration.SelectNodes(config.RoleAgent, shard, site),
		configuration.SelectNodes(config.RoleLogStore, shard, site))
	for _, result := range fenceEndpoint.CallAll(ctx, client, nodes, rpc.Empty{}) {
		if result.Response.Mode != "" || errors.Is(result.Err, rpc.ErrOtherProtocol) {
			return result.Node.Name
		}
	}
	return ""
}

func (p *Participant) describeSurvivor(
	ctx context.Context, request survivorRequest,
) (survivor survivorState, err error) {
	environment := p.environment
	known, _ := environment.Topology.Get()
	var log changelog.SurvivingLog
	var probe sync.WaitGroup
	probe.Go(func() {
		log = changelog.ReadSurvivingLog(ctx, environment.Config, environment.Client, known, environment.Node.Shard)
	})
	survivor.ReachablePrimaryNode = findReachablePrimaryNode(ctx, environment.Config, environment.Client,
		environment.Node.Shard, request.PrimarySite)
	probe.Wait()
	row, err := control.ReadPosition(ctx, p.pool)
	if errors.Is(err, control.ErrNotInstalled) {
		survivor.State = control.StateCopying
		return survivor, nil
	}
	survivor.State, survivor.Generation, survivor.Position, survivor.CommitTime =
		row.State, row.Generation, row.AppliedPosition, row.CommitTime
	survivor.HasDeviated = row.HasDeviated
	survivor.ReachableEnd = log.FindEnd(row.Generation, row.AppliedPosition)
	if err == nil {
		err = p.pool.QueryRow(ctx, `SELECT ARRAY(SELECT DISTINCT format('%I.%I', table_schema, table_name)
			FROM lagproof.quarantine WHERE reason = 'preserved' ORDER BY 1)`).Scan(&survivor.PreservedTables)
	}
	if err == nil && environment.Node.Site == request.TargetSite && row.State == control.StateStreaming {
		history := p.loadSequenceHistory()
		survivor.SequenceSampleTime, survivor.UndecodedLoss = history.Latest.Time, p.undecoded.GetStatus().DescribeLoss()
		survivor.Sequences, err = fence.PlanSequenceAdvances(ctx, p.pool, history, request.SequenceMargin, time.Now())
		if err == nil {
			survivor.UnenforcedIndexes, err = ddl.ListUnenforcedIndexes(ctx, p.pool)
		}
	}
	return survivor, err
}

// markSurvivorReady is markTargetReady without a source. Its LogEnd is the start of the next generation.
func (p *Participant) markSurvivorReady(
	ctx context.Context, request attemptRequest,
) (advances []fence.SequenceAdvance, err error) {
	plan := request.Promotion.Shards[p.environment.Node.Shard]
	err = p.applyTransition(ctx, fence.Transition{
		GetNext: func(state fence.State) (fence.State, bool) {
			return state.MarkReady(request.Attempt, request.Epoch, fence.LogEnd{
				Position: plan.StartPosition, Generation: plan.NextGeneration,
			})
		},
		LockTimeout: operationTimeout,
		RunBefore: func(ctx context.Context, transaction pgx.Tx) (err error) {
			if _, err = waitForPosition(ctx, transaction, plan.FinalPosition); err != nil {
				return err
			}
			if names, err := ddl.ListUnenforcedIndexes(ctx, transaction); err != nil {
				return err
			} else if len(names) > 0 {
				return rpc.Errorf(rpc.CodeRefused, unenforcedIndexFormat, names[0])
			}
			advances, err = fence.AdvanceSequences(ctx, transaction, p.loadSequenceHistory(), request.Promotion.SequenceMargin)
			return err
		},
	})
	return advances, err
}

func (p *Participant) getSequenceHistoryPath() string {
	return filepath.Join(p.environment.Node.DataDirectory, "primary-sequences.json")
}

// loadSequenceHistory returns the empty history, which the preview of a promotion names, if the file is unreadable.
func (p *Participant) loadSequenceHistory() fence.SequenceHistory {
	if history := p.sequenceHistory.Load(); history != nil {
		return *history
	}
	var history fence.SequenceHistory
	if _, err := statefile.Load(p.getSequenceHistoryPath(), sequenceHistoryFormatVersion, &history); err != nil {
		p.environment.Logger.Warn("ignoring the saved sequences of the primary", "error", err.Error())
		return fence.SequenceHistory{}
	}
	return history
}

// sampleSequences records the primary's sequences on a replica, and then waits for the next sample.
func (p *Participant) sampleSequences(ctx context.Context) error {
	environment, node := p.environment, p.environment.Node
	interval := sequenceSampleInterval
	previousState, _ := environment.Topology.Get()
	state, err := topology.WaitUntil(ctx, environment.Topology, func(state topology.State) bool {
		return state.IsRunningAt(node.Site) && state.PrimarySite != node.Site &&
			!state.IsPreparing(state.Cutover.Attempt)
	})
	if err != nil {
		return err
	}
	if previousState.IsPreparing(previousState.Cutover.Attempt) && len(p.loadSequenceHistory().Latest.Sequences) > maxCheapSampleCount {
		return host.Sleep(ctx, topology.BacklogDuration)
	}
	primary, _ := environment.Config.FindAgent(node.Shard, state.PrimarySite)
	sample := fence.SequenceSample{Time: time.Now()}
	// The status shows an unreachable primary.
	if sample.Sequences, err = sequencesEndpoint.Call(ctx, environment.Client, primary, rpc.Empty{}); err == nil {
		previous := p.loadSequenceHistory()
		history := previous.AddSample(sample)
		p.sequenceHistory.Store(&history)
		if !history.Middle.Time.Equal(previous.Middle.Time) ||
			!slices.Equal(sample.Sequences, previous.Latest.Sequences) {
			if err := statefile.Save(p.getSequenceHistoryPath(), sequenceHistoryFormatVersion, history); err != nil {
				return fmt.Errorf("save the primary's sequences: %w", err)
			}
		}
		// The status shows a database that is down, and the next sample replaces this one.
		recordContext, cancel := context.WithTimeout(ctx, operationTimeout)
		err = fence.RecordSequenceSample(recordContext, p.pool, sample.Sequences)
		cancel()
		if err != nil {
			environment.Logger.Debug("the primary's sequences are not saved in the database", "error", err)
		} else if len(environment.Config.SelectNodes(config.RoleLogStore, node.Shard, node.Site)) == 0 {
			interval = readRegionSampleInterval
		}
	}
	return host.Sleep(ctx, interval)
}
