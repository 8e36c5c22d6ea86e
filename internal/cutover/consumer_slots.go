package cutover

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/consumer"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// RestrictPublicationEndpoint calls consumer.RestrictPublication. The response has no name if the database has no such publication.
const RestrictPublicationEndpoint rpc.Endpoint[string, consumer.Publication] = "/cutover/restrict-publication"

const (
	// exportSlotsEndpoint takes an attempt, and returns the consumers' slots that it moves from the source.
	exportSlotsEndpoint rpc.Endpoint[uint64, consumer.Export] = "/cutover/export-slots"
	// listSlotsEndpoint is exportSlotsEndpoint without any effect.
	listSlotsEndpoint rpc.Endpoint[rpc.Empty, consumer.Export] = "/cutover/list-slots"
	// settleSlotsEndpoint takes an attempt, and returns the copy's records once they reflect its decision.
	settleSlotsEndpoint rpc.Endpoint[uint64, []consumer.Record] = "/cutover/settle-slots"

	slotSettleInterval = time.Second
)

// slotMover moves the other consumers' slots to and from one copy.
type slotMover struct {
	*Resolver
	// mutex keeps the removal of an aborted attempt's slots from overlapping the next attempt's preparation.
	mutex sync.Mutex
	// exported is what this process has given to the target of the latest attempt.
	exported atomic.Pointer[consumer.Export]
	records  host.Watched[[]consumer.Record]
}

func newSlotMover(resolver *Resolver) *slotMover {
	m := &slotMover{Resolver: resolver}
	exportSlotsEndpoint.Handle(m.environment.Server, m.exportSlots)
	listSlotsEndpoint.Handle(m.environment.Server, func(ctx context.Context, _ rpc.Empty) (consumer.Export, error) {
		return m.loadExport(ctx)
	})
	settleSlotsEndpoint.Handle(m.environment.Server, func(ctx context.Context, attempt uint64) ([]consumer.Record, error) {
		if _, err := m.waitUntilResolved(ctx, attempt); err != nil {
			return nil, err
		}
		return m.settleSlots(ctx)
	})
	RestrictPublicationEndpoint.Handle(m.environment.Server, func(ctx context.Context, name string) (result consumer.Publication, err error) {
		err = m.runAction(ctx, func(ctx context.Context, connection *pgx.Conn) (err error) {
			result, err = consumer.RestrictPublication(ctx, connection, name)
			return err
		})
		return result, err
	})
	return m
}

// loadExport leaves out the slots that the operator has accepted as staying behind.
func (m *slotMover) loadExport(ctx context.Context) (consumer.Export, error) {
	known, _ := m.environment.Topology.Get()
	return consumer.Load(ctx, m.pool, func(slot consumer.Slot) bool {
		return !known.IsAccepted(readiness.FormatName(readiness.KindSlot, slot.Name))
	})
}

func (m *slotMover) exportSlots(ctx context.Context, attempt uint64) (consumer.Export, error) {
	known, err := topology.WaitUntil(ctx, m.environment.Topology, func(state topology.State) bool {
		return state.Cutover.Attempt >= attempt
	})
	if err != nil || known.IsDecided(attempt) {
		return consumer.Export{}, errors.Join(err, topology.ErrAlreadyDecided)
	}
	export, err := m.loadExport(ctx)
	if err == nil {
		err = export.MarkSource(ctx, m.pool, attempt)
	}
	if err == nil {
		m.exported.Store(&export)
	}
	return export, err
}

// requireUnchangedExport runs on the closed source, and fails if the target was prepared for other slots or publications.
func (m *slotMover) requireUnchangedExport(ctx context.Context) error {
	current, err := m.loadExport(ctx)
	exported := m.exported.Load()
	if exported == nil {
		exported = &consumer.Export{}
	}
	if err != nil || len(current.Slots)+len(exported.Slots) == 0 || reflect.DeepEqual(current, *exported) {
		return err
	}
	names := slices.Concat(current.ListSlotNames(), exported.ListSlotNames())
	slices.Sort(names)
	return fmt.Errorf("a publication or one of slot:%s changed during the attempt", strings.Join(slices.Compact(names), ", slot:"))
}

// prepareTarget creates the source's slots and publications here. A promotion has no source.
func (m *slotMover) prepareTarget(ctx context.Context, attempt uint64) error {
	known, _ := m.environment.Topology.Get()
	if known.Cutover.IsPromotion {
		return nil
	}
	source, _ := m.environment.Config.FindAgent(m.environment.Node.Shard, known.PrimarySite)
	export, err := exportSlotsEndpoint.Call(ctx, m.environment.Client, source, attempt)
	if err != nil || len(export.Slots) == 0 {
		return err
	}
	if _, err := m.settleSlots(ctx); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return describeMoveError(m.runAction(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		return export.PrepareTarget(ctx, connection, attempt)
	}))
}

// tryTarget is prepareTarget without an effect that outlasts connection.
func (m *slotMover) tryTarget(ctx context.Context, connection *pgx.Conn) error {
	known, _ := m.environment.Topology.Get()
	source, _ := m.environment.Config.FindAgent(m.environment.Node.Shard, known.PrimarySite)
	export, err := listSlotsEndpoint.Call(ctx, m.environment.Client, source, rpc.Empty{})
	if err != nil || len(export.Slots) == 0 {
		return err
	}
	return describeMoveError(export.TryTarget(ctx, connection))
}

func describeMoveError(err error) error {
	if err != nil {
		return fmt.Errorf("move the consumers' slots: %w; lagproof accept slot:NAME leaves a slot behind", err)
	}
	return nil
}

// runAction uses no connection of the pool, which the pause needs.
func (m *slotMover) runAction(ctx context.Context, action consumer.Action) error {
	connection, err := postgres.Connect(ctx, m.environment.GetDatabase(), "consumer slots")
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	return action(ctx, connection)
}

// settleSlots does what the decided attempts have left to do, and returns the resulting records.
func (m *slotMover) settleSlots(ctx context.Context) ([]consumer.Record, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	records, err := consumer.LoadRecords(ctx, m.pool)
	if err != nil {
		return nil, err
	}
	known, _ := m.environment.Topology.Get()
	latest, _ := m.observation.Get()
	var actionErrors []error
	for _, record := range records {
		if action := record.PlanAction(findDecision(known, latest.Fence, record.StartAttempt)); action != nil {
			actionErrors = append(actionErrors, m.runAction(ctx, action))
		}
	}
	if len(actionErrors) > 0 {
		records, err = consumer.LoadRecords(ctx, m.pool)
	}
	m.records.Update(func(latest *[]consumer.Record) { *latest = records })
	return records, errors.Join(append(actionErrors, err)...)
}

// findDecision calls an attempt aborted only if no epoch that it could have started is missing from known, and no
// operator has forced its commit on the copy.
func findDecision(known topology.State, copyFence fence.State, attempt uint64) consumer.Decision {
	hasLaterEpoch := func(start topology.EpochStart) bool { return start.Attempt > attempt }
	switch {
	case slices.ContainsFunc(known.EpochStarts, func(start topology.EpochStart) bool { return start.Attempt == attempt }),
		copyFence.Attempt == attempt && copyFence.Phase == fence.PhaseCommitted:
		return consumer.DecisionCommitted
	case known.IsDecided(attempt) &&
		(uint64(len(known.EpochStarts))+1 == known.Epoch || !slices.ContainsFunc(known.EpochStarts, hasLaterEpoch)):
		return consumer.DecisionAborted
	}
	return consumer.DecisionUnknown
}

// settleAndWait returns when its next call is due.
func (m *slotMover) settleAndWait(ctx context.Context) error {
	known, changed := m.environment.Topology.Get()
	if latest, _ := m.observation.Get(); latest.Fence.Mode != "" && !known.IsPreparing(known.Cutover.Attempt) {
		if _, err := m.settleSlots(ctx); err != nil {
			return err
		}
	}
	select {
	case <-changed:
	case <-time.After(slotSettleInterval):
	case <-ctx.Done():
	}
	return nil
}

// listEndedSlots returns a warning for each slot that has moved away and still exists here.
func (m *slotMover) listEndedSlots() (warnings []string) {
	records, _ := m.records.Get()
	for _, record := range records {
		if record.EndLSN != "" && record.Exists {
			warnings = append(warnings, fmt.Sprintf("slot %s has moved to the next primary; let its consumer read up to LSN %s here, "+
				"and then connect it there", record.Name, record.EndLSN))
		}
	}
	return warnings
}

// MovedSlot says where the consumer of a logical slot changes servers.
type MovedSlot struct {
	Shard string `json:"shard"`
	Name  string `json:"name"`
	// LastSourceLSN is empty if the source did not answer.
	LastSourceLSN  string `json:"last_source_lsn"`
	FirstTargetLSN string `json:"first_target_lsn"`
}

// WaitForMovedSlots returns once the slots that the committed outcome has moved are ready for their consumers.
func (o *Operator) WaitForMovedSlots(ctx context.Context, outcome Outcome) (slots []MovedSlot, err error) {
	if outcome.Phase != topology.CutoverCommitted || outcome.IsPromotion {
		return nil, nil
	}
	targets := o.Config.SelectNodes(config.RoleAgent, "", outcome.TargetSite)
	for _, target := range settleSlotsEndpoint.CallAll(ctx, o.Client, targets, outcome.Attempt) {
		err = errors.Join(err, target.Err)
		records := slices.DeleteFunc(target.Response, func(record consumer.Record) bool { return record.StartAttempt != outcome.Attempt })
		if len(records) == 0 {
			continue
		}
		source, _ := o.Config.FindAgent(target.Node.Shard, outcome.SourceSite)
		sourceContext, cancel := context.WithTimeout(ctx, operationTimeout)
		sourceRecords, sourceError := settleSlotsEndpoint.Call(sourceContext, o.Client, source, outcome.Attempt)
		cancel()
		err = errors.Join(err, sourceError)
		for _, record := range records {
			slot := MovedSlot{Shard: target.Node.Shard, Name: record.Name, FirstTargetLSN: record.StartLSN}
			for _, ended := range sourceRecords {
				if ended.Name == record.Name && ended.EndAttempt == outcome.Attempt {
					slot.LastSourceLSN = ended.EndLSN
				}
			}
			if slots = append(slots, slot); !record.Exists {
				err = errors.Join(err, fmt.Errorf("slot %s no longer exists on shard %s of the primary", slot.Name, slot.Shard))
			}
		}
	}
	return slots, err
}
