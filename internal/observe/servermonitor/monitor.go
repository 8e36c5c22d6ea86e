// Package servermonitor watches the PostgreSQL servers of one copy for conditions that would later cost
// acknowledged writes or a resync: settings that weaken commits, and replication slots that retain too much WAL.
package servermonitor

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	component           = "server monitor"
	pollInterval        = time.Second
	standbyPollInterval = 10 * time.Second
	queryTimeout        = 10 * time.Second
)

// Status describes the servers of one copy. It is empty while the database is unreachable.
type Status struct {
	Durability
	// Slot is the copy's slot that retains the most WAL, or nil if it has none.
	Slot *Slot `json:"slot,omitempty"`
	// StaleSlots describes each slot of the copy that a standby keeps but does not advance.
	StaleSlots []string `json:"stale_slots,omitempty"`
}

// ListWarnings returns the problems that do not block a cutover, each with its remedy.
func (s Status) ListWarnings() []string {
	warnings := slices.Concat(s.listWarnings(), s.StaleSlots)
	if s.Slot != nil && s.Slot.IsAtRisk {
		warnings = append(warnings, s.Slot.describeRisk())
	}
	if s.Slot != nil && s.Slot.LimitBytes > 0 && s.Slot.LimitBytes < s.Slot.RequiredBytes {
		warnings = append(warnings, s.Slot.describeSize())
	}
	return warnings
}

// ListConditions implements readiness.Source.
func (s Status) ListConditions() []readiness.Condition {
	if !s.HasStandbyWildcard {
		return nil
	}
	return []readiness.Condition{{
		Kind:    readiness.KindDurability,
		Message: "synchronous_standby_names contains *, so any replication connection can confirm a commit",
		Remedy:  "list the application_name of each physical standby",
	}}
}

// Service is the monitor of an agent.
type Service struct {
	environment *host.Environment
	pool        *pgxpool.Pool
	slotNames   []string
	status      host.Watched[Status]
}

// New registers the monitor's metrics.
func New(environment *host.Environment) (*Service, error) {
	pool, err := postgres.NewPool(environment.GetDatabase(), component, 1)
	if err != nil {
		return nil, err
	}
	identity := environment.GetOwnCopyIdentity()
	service := &Service{
		environment: environment, pool: pool,
		slotNames: []string{
			control.GetSlotName(control.SlotLog, identity), control.GetSlotName(control.SlotHasher, identity),
		},
	}
	return service, service.registerMetrics()
}

// GetStatus returns a Status that is up to a second old.
func (s *Service) GetStatus() Status {
	status, _ := s.status.Get()
	return status
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.pool.Close()
	var group sync.WaitGroup
	var history slotHistory
	var standbys standbyChecker
	group.Go(func() {
		s.poll(ctx, "check the primary server", pollInterval, func(ctx context.Context) error {
			return s.checkPrimary(ctx, &history)
		})
	})
	group.Go(func() {
		s.poll(ctx, "check the slots of the standbys", standbyPollInterval, func(ctx context.Context) error {
			staleSlots, err := standbys.checkHosts(ctx, s)
			s.status.Update(func(status *Status) { status.StaleSlots = staleSlots })
			return err
		})
	})
	group.Wait()
	return nil
}

// poll repeats check, except that it holds no connection in topology.PhaseStopped.
func (s *Service) poll(
	ctx context.Context, operation string, interval time.Duration, check func(context.Context) error,
) {
	host.RunWithRetry(ctx, s.environment.Logger, operation, func(ctx context.Context) error {
		if known, _ := s.environment.Topology.Get(); known.Phase == topology.PhaseStopped {
			s.pool.Reset()
			s.status.Update(func(status *Status) { *status = Status{} })
			return host.Sleep(ctx, interval)
		}
		checkContext, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		if err := check(checkContext); err != nil {
			return err
		}
		return host.Sleep(ctx, interval)
	})
}

func (s *Service) checkPrimary(ctx context.Context, history *slotHistory) error {
	durability, err := readDurability(ctx, s.pool)
	var slot *Slot
	if err == nil {
		known, _ := s.environment.Topology.Get()
		slot, err = history.readSlot(ctx, s.pool, s.slotNames, known.PrimarySite == s.environment.Node.Site)
	}
	s.status.Update(func(status *Status) { status.Durability, status.Slot = durability, slot })
	return err
}

func (s *Service) registerMetrics() error {
	register := func(name, help string, getValue func(Slot) float64) error {
		return s.environment.Metrics.Register(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: name, Help: help,
		}, func() float64 {
			if slot := s.GetStatus().Slot; slot != nil {
				return getValue(*slot)
			}
			return getValue(Slot{})
		}))
	}
	getLimit := func(value *float64) float64 {
		if value == nil {
			return math.Inf(1)
		}
		return *value
	}
	return errors.Join(
		register("lagproof_slot_wal_retained_bytes", "WAL that the copy's replication slot retains.",
			func(slot Slot) float64 { return slot.RetainedBytes }),
		register("lagproof_slot_wal_remaining_bytes", "WAL that the server can write before it drops the slot, "+
			"unless the slot advances.",
			func(slot Slot) float64 { return getLimit(slot.RemainingBytes) }),
		register("lagproof_slot_wal_remaining_seconds", "Time in which the server writes that WAL at its recent rate.",
			func(slot Slot) float64 { return getLimit(slot.RemainingSeconds) }),
		register("lagproof_slot_wal_required_bytes", "max_slot_wal_keep_size that the primary's longest write transaction needs.",
			func(slot Slot) float64 { return slot.RequiredBytes }),
		register("lagproof_slot_blocking_pid", "Backend whose open transaction holds back a slot that is "+
			"at risk, or 0.",
			func(slot Slot) float64 { return float64(slot.BlockingPID) }),
		register("lagproof_slot_at_risk", "1 if the slot is approaching max_slot_wal_keep_size.",
			func(slot Slot) float64 { return map[bool]float64{true: 1}[slot.IsAtRisk] }),
	)
}
