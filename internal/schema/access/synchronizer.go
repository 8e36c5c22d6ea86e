package access

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

const stateEndpoint rpc.Endpoint[rpc.Empty, State] = "/schema/access"

// The errors of Synchronize that are ordinary during a cutover.
var (
	ErrPrimaryFenced = errors.New("the primary's fence is not open")
	ErrCopyPromoted  = errors.New("this copy has become the primary")
)

// Synchronizer serves the endpoints of one agent. The caller serializes Synchronize and GetDifferences.
type Synchronizer struct {
	environment *host.Environment
	result      Result
}

// New registers the endpoints.
func New(environment *host.Environment) *Synchronizer {
	s := &Synchronizer{environment: environment}
	agent.Handle(environment, stateEndpoint, s.ExportAndRetain)
	agent.Handle(environment, ReceivedEndpoint, loadReceivedAccess)
	agent.HandleRequest(environment, restoreAccessEndpoint, restoreAccessAfterReopening)
	return s
}

// GetDifferences returns what the last Synchronize could not adopt. The warnings block nothing.
func (s *Synchronizer) GetDifferences() (conditions []readiness.Condition, warnings []string) {
	return s.result.conditions, s.result.warnings
}

// fetchPrimaryState first offers a restored primary the later changes that this copy has received.
func (s *Synchronizer) fetchPrimaryState(ctx context.Context, connection *pgx.Conn) (State, error) {
	primary, err := agent.CallPrimary(ctx, s.environment, stateEndpoint, rpc.Empty{})
	if err != nil || primary.OpenEpoch == 0 || primary.RestoreID == s.result.primary.RestoreID {
		return primary, err
	}
	received, err := loadReceivedAccess(ctx, connection)
	if err != nil || received.Record.Version <= primary.RestoredRecord.Version {
		return primary, err
	}
	if _, err := agent.CallPrimary(ctx, s.environment, restoreAccessEndpoint, received); err != nil {
		return primary, err
	}
	return agent.CallPrimary(ctx, s.environment, stateEndpoint, rpc.Empty{})
}

// Synchronize adopts the primary's roles and updates s.result. Unless isForCutover, it runs no
// statement while neither copy has changed.
func (s *Synchronizer) Synchronize(ctx context.Context, connection *pgx.Conn, isForCutover bool) error {
	primary, err := s.fetchPrimaryState(ctx, connection)
	if err != nil {
		return err
	}
	last := s.result
	state, _ := s.environment.Topology.Get()
	if isForCutover && primary.IsClosed {
		// A cutover repeats the comparison behind the closed fence if a role has changed meanwhile.
		primary.OpenEpoch = state.Epoch
	} else if primary.OpenEpoch == 0 {
		// Roles cannot be fenced, so a former primary can have changes that belong to no epoch.
		if isForCutover || last.primary.OpenEpoch != state.Epoch {
			return ErrPrimaryFenced
		}
		return nil
	}
	local, err := Load(ctx, connection)
	if err != nil ||
		!isForCutover && !last.shouldRetry && reflect.DeepEqual(primary, last.primary) &&
			reflect.DeepEqual(local, last.local) {
		return err
	}
	var result Result
	err = pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		if result, err = Apply(ctx, transaction, primary); err == nil && result.local.OpenEpoch != 0 {
			return ErrCopyPromoted
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(result.warnings) > 0 && !slices.Equal(result.warnings, last.warnings) {
		s.environment.Logger.Warn("roles or database settings differ from the primary's", "warnings", result.warnings)
	}
	s.result = result
	return nil
}

// ExportAndRetain is exportState, and also sends a recorded state to the log stores of the site. It does not wait
// for them, because the next export repeats the call.
func (s *Synchronizer) ExportAndRetain(ctx context.Context, connection *pgx.Conn) (State, error) {
	exported, err := exportState(ctx, connection)
	if err == nil && exported.RecordVersion != 0 {
		stores := s.environment.Config.SelectNodes(config.RoleLogStore, s.environment.Node.Shard, s.environment.Node.Site)
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retainAccessTimeout)
			defer cancel()
			RetainEndpoint.CallAll(ctx, s.environment.Client, stores, Received{exported.getRecord(), exported})
		}()
	}
	return exported, err
}
