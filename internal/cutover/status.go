package cutover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/replica/undecoded"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	statusInterval = 2 * time.Second
	// downStatusInterval applies while the database is down, so that its return shows before the next verdict.
	downStatusInterval = 100 * time.Millisecond
)

// Status describes one copy's readiness for a cutover.
type Status struct {
	// Fence has an empty Mode until the fence is installed.
	Fence fence.State `json:"fence"`
	// HasSynchronousStandby is true if commits wait for a connected physical standby.
	HasSynchronousStandby bool `json:"has_synchronous_standby"`
	// DirectWriter describes a client that wrote without an epoch within cutover.direct_write_window.
	DirectWriter string `json:"direct_writer,omitempty"`
	// OldestWriter describes the oldest open or prepared transaction that a close would wait for.
	OldestWriter    string        `json:"oldest_writer,omitempty"`
	OldestWriterAge time.Duration `json:"oldest_writer_age_ns,omitempty"`
	LastError       string        `json:"last_error,omitempty"`
	// IsDatabaseDown is true if LastError is a failure to connect.
	IsDatabaseDown bool `json:"is_database_down,omitempty"`
	// Transactions are the oldest of the whole server.
	Transactions []Transaction     `json:"transactions,omitempty"`
	Server       observable.Server `json:"server,omitzero"`
	// Subscriptions are the enabled ones of the copy's database.
	Subscriptions []string `json:"subscriptions,omitempty"`
	// MissingPublications are the additional publications of lagproof that an open primary lacks.
	MissingPublications []string `json:"missing_publications,omitempty"`
	// Conditions concern what an application can observe besides the tables and the schema.
	Conditions []readiness.Condition `json:"conditions,omitempty"`
	// Omissions is the data of a primary that no verdict covers.
	Omissions []observable.Omission `json:"omissions,omitempty"`
	Warnings  []string              `json:"warnings,omitempty"`
	// Undecoded describes the large objects and the unlogged tables. Conditions includes its conditions.
	Undecoded undecoded.Status `json:"undecoded,omitzero"`
}

// ListConditions implements readiness.Source.
func (s Status) ListConditions() []readiness.Condition { return s.Conditions }

// ListBlockers returns why the copy at site prevents a cutover to any target, each with its remedy.
func (s Status) ListBlockers(limits config.Cutover, state topology.State, site string) []string {
	isPrimary := site == state.PrimarySite
	switch {
	case s.LastError != "":
		return []string{"the fence cannot be read: " + s.LastError}
	case contradictsCoordinator(s.Fence, state):
		return []string{fmt.Sprintf("the fence (%s) conflicts with the coordinator's decision on that attempt, after "+
			"lagproof force-decision; the open copies have the latest writes, so connect the applications to them, "+
			"and follow \"Opening a closed fence\" in docs/cutover.md", s.Fence)}
	case isPrimary && s.Fence.Mode == fence.ModeReplica && s.Fence.Phase != fence.PhaseReady:
		return []string{fmt.Sprintf("the fence (%s) is a replica's, so this primary of epoch %d was restored from a "+
			"backup that precedes its cutover; restore a later backup, or stop the databases of site %s, leave its log "+
			"stores running, and run lagproof promote", s.Fence, state.Epoch, site)}
	case isPrimary && (s.Fence.Mode != fence.ModeOpen || s.Fence.Epoch != state.Epoch),
		!isPrimary && s.Fence.Mode != fence.ModeReplica:
		return []string{
			fmt.Sprintf("the fence (%s) does not reflect epoch %d with primary site %s",
				s.Fence, state.Epoch, state.PrimarySite),
		}
	}
	var blockers []string
	for _, name := range s.Subscriptions {
		blockers = append(blockers, describeSubscription(name))
	}
	for _, name := range s.MissingPublications {
		blockers = append(blockers, fmt.Sprintf("publication %s is missing, so the gateways acknowledge no statement; "+
			"unless a restore is running, run CREATE PUBLICATION %[1]s as lagproof's role, and restart the nodes of site %s", name, site))
	}
	if isPrimary && s.DirectWriter != "" && !limits.AllowDirectWriters {
		blockers = append(
			blockers,
			fmt.Sprintf(
				"a client bypasses the gateway and writes without an epoch (%s); connect it to a gateway, "+
					"or pass --allow-direct-writers",
				s.DirectWriter,
			),
		)
	}
	return blockers
}

// contradictsCoordinator reports whether the operator has forced the opposite of the decision in state.
func contradictsCoordinator(copyFence fence.State, state topology.State) bool {
	if copyFence.Phase == fence.PhaseForced {
		start, isFound := state.FindEpochStart(state.Epoch)
		return isFound && start.Attempt == copyFence.Attempt
	}
	return copyFence.Phase == fence.PhaseCommitted && copyFence.Epoch > state.Epoch && state.IsDecided(copyFence.Attempt)
}

// GetStatus returns the status. Fence follows each decision at once; the rest is up to statusInterval old.
func (p *Participant) GetStatus() Status {
	status, _ := p.status.Get()
	latest, _ := p.observation.Get()
	inspected := p.inspector.getInspection()
	status.Fence, status.Server, status.Conditions = latest.Fence, inspected.server, inspected.conditions
	status.Omissions, status.Warnings = inspected.omissions, p.slotMover.listEndedSlots()
	status.Undecoded = p.undecoded.GetStatus()
	status.Conditions = slices.Concat(status.Conditions, status.Undecoded.ListConditions())
	return status
}

func (p *Participant) refreshStatus(ctx context.Context) Status {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	status, err := p.readStatus(ctx)
	if err != nil && !errors.Is(err, fence.ErrNotInstalled) {
		status.LastError = err.Error()
		_, status.IsDatabaseDown = errors.AsType[*pgconn.ConnectError](err)
	}
	p.status.Update(func(latest *Status) { *latest = status })
	return status
}

func (p *Participant) readStatus(ctx context.Context) (status Status, err error) {
	standbys, err := control.ReadStandbys(ctx, p.pool)
	if err != nil {
		return status, err
	}
	status.HasSynchronousStandby = standbys.HasPhysical
	if status.Transactions, err = listTransactions(ctx, p.pool); err != nil {
		return status, err
	}
	if status.Subscriptions, err = fence.ListSubscriptions(ctx, p.pool); err != nil {
		return status, err
	}
	if status.Fence, err = p.readFence(ctx); err != nil || status.Fence.Mode != fence.ModeOpen {
		return status, err
	}
	if err = p.pool.QueryRow(ctx, control.MissingPublicationsSQL).Scan(&status.MissingPublications); err != nil {
		return status, err
	}
	status.DirectWriter, err = fence.DescribeUnstampedWriter(ctx, p.pool,
		p.environment.Config.Cutover.DirectWriteWindow)
	if err != nil {
		return status, err
	}
	index := slices.IndexFunc(status.Transactions, func(open Transaction) bool {
		return open.HasWritten && open.IsInCopy
	})
	if index >= 0 {
		status.OldestWriter, status.OldestWriterAge =
			status.Transactions[index].Description, status.Transactions[index].Age
	}
	return status, nil
}

func (p *Participant) registerMetrics() error {
	register := func(name, help string, isSet func(Status) bool) error {
		return p.environment.Metrics.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: name, Help: help,
		}, func() float64 {
			if isSet(p.GetStatus()) {
				return 1
			}
			return 0
		}))
	}
	return errors.Join(
		register("lagproof_fence_closed", "1 while a cutover keeps this copy closed to every write.",
			func(status Status) bool { return status.Fence.Mode == fence.ModeClosed }),
		register("lagproof_fence_direct_writer", "1 if a client recently wrote to this copy without an epoch.",
			func(status Status) bool { return status.DirectWriter != "" }),
	)
}
