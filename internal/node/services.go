package node

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/logstore"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/standbyslot"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/observe/bottleneck"
	"lagproof.dev/lagproof/internal/observe/dashboard"
	"lagproof.dev/lagproof/internal/observe/estimate"
	"lagproof.dev/lagproof/internal/observe/servermonitor"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/repair"
	"lagproof.dev/lagproof/internal/repair/adopt"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/rollforward"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/topologybackup"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/hasher"
	"lagproof.dev/lagproof/internal/verify/scrub"
)

type service interface {
	Run(context.Context) error
}

// serviceSet holds the services of a node. After the first failed constructor, err is set and no other one runs.
type serviceSet struct {
	environment      *host.Environment
	runners, servers []func(context.Context) error
	reporters        []func(*status.Report)
	readinessChecks  []func() error
	// getCommitTime is the argument of bottleneck.NewMonitor.
	getCommitTime func() time.Time
	err           error
}

func newServiceSet(environment *host.Environment) (*serviceSet, error) {
	s := &serviceSet{environment: environment, getCommitTime: func() time.Time { return time.Time{} }}
	environment.Topology = addService(s, coordinator.NewWatcher)
	node := environment.Node
	if node.HasRole(config.RoleCoordinator) {
		s.addCoordinator()
	}
	if node.HasRole(config.RoleLogStore) {
		s.addLogStore()
	}
	if node.HasRole(config.RoleAgent) {
		s.addAgent()
	}
	if node.HasRole(config.RoleLogStore) || node.HasRole(config.RoleAgent) {
		monitor := bottleneck.NewMonitor(environment.Stages, s.getCommitTime)
		s.runners = append(s.runners, environment.WatchFailover, environment.SampleBackends, monitor.Run)
		s.reporters = append(s.reporters, func(report *status.Report) { report.Stages = monitor.GetReport() })
		addService(s, topologybackup.New)
	}
	if node.HasRole(config.RoleGateway) {
		s.addGateway()
	}
	return s, s.err
}

func addService[S service](set *serviceSet, construct func(*host.Environment) (S, error)) (created S) {
	if set.err != nil {
		return created
	}
	created, set.err = construct(set.environment)
	if set.err == nil {
		set.runners = append(set.runners, created.Run)
	}
	return created
}

func (s *serviceSet) addCoordinator() {
	member := addService(s, withArgument(coordinator.NewMember, coordinator.RecoverFunc(topologybackup.RecoverTopology)))
	addService(s, withArgument(cutover.NewDriver, cutover.AssessFunc(status.AssessCopies)))
	addService(s, dashboard.New)
	s.reporters = append(s.reporters, func(report *status.Report) { report.Coordinator = new(member.GetStatus()) })
}

func (s *serviceSet) addLogStore() {
	store := addService(s, withArgument(logstore.New, recovery.Handler(rollforward.New(s.environment))))
	if !s.environment.Node.HasRole(config.RoleAgent) {
		addService(s, cutover.NewResolver)
	}
	s.reporters = append(s.reporters, func(report *status.Report) { report.LogStore = new(store.GetStatus()) })
}

func (s *serviceSet) addGateway() {
	gatewayService := addService(s, gateway.New)
	s.readinessChecks = append(s.readinessChecks, gatewayService.CheckReady)
	s.reporters = append(s.reporters, func(report *status.Report) { report.Gateway = new(gatewayService.GetStatus()) })
}

func (s *serviceSet) addAgent() {
	logClient := changelog.NewClient(s.environment)
	s.runners = append(s.runners, logClient.Run)

	schemaService := addService(s, schema.New)
	estimate.RegisterEndpoints(s.environment)
	gateway.RegisterAgentEndpoint(s.environment)
	governor := addService(s, throttle.NewGovernor)
	monitor := addService(s, servermonitor.New)
	addService(s, standbyslot.New)
	replicaService := addService(s, withArgument(replica.New, logClient))
	s.getCommitTime = func() time.Time { return replicaService.GetStatus().CommitTime }
	hasherService := addService(s, withArgument(hasher.New, logClient))
	scrubService := addService(s, func(environment *host.Environment) (*scrub.Service, error) {
		return scrub.New(environment, hasherService, governor)
	})
	addService(s, func(environment *host.Environment) (*backfill.Donor, error) {
		return backfill.NewDonor(environment, logClient, governor, scrubService, backfill.DefaultStandbyTimeouts)
	})
	participant := addService(s, func(environment *host.Environment) (*cutover.Participant, error) {
		return cutover.NewParticipant(environment, logClient, governor)
	})
	verifyService := addService(s, func(environment *host.Environment) (*verify.Service, error) {
		return verify.New(environment, logClient, hasherService, replicaService)
	})
	repairService := addService(s, func(environment *host.Environment) (*repair.Service, error) {
		return repair.New(environment, logClient, verifyService, replicaService, hasherService, scrubService, governor)
	})
	if s.err == nil {
		replicaService.SetReadBackHook(hasherService.StartFeed)
		adopt.RegisterEndpoints(s.environment, logClient, hasherService)
	}

	s.reporters = append(s.reporters, func(report *status.Report) {
		report.Versions.Schema = schemaService.GetSchemaVersion()
		report.Agent = &status.AgentReport{
			Schema: schemaService.GetStatus(), Replica: replicaService.GetStatus(), Hasher: hasherService.GetStatus(),
			Scrub: scrubService.GetStatus(), Verify: verifyService.GetStatus(), Repair: repairService.GetStatus(),
			Cutover: participant.GetStatus(),
			Server:  monitor.GetStatus(), PacingRate: governor.GetRate(),
		}
	})
}

// withArgument binds the second argument of a constructor.
func withArgument[S, A any](
	construct func(*host.Environment, A) (S, error), argument A,
) func(*host.Environment) (S, error) {
	return func(environment *host.Environment) (S, error) { return construct(environment, argument) }
}

func (s *serviceSet) getReport(_ context.Context, request status.Request) (report status.Report, _ error) {
	if state, _ := s.environment.Topology.Get(); state.Revision > request.Revision {
		report.State = &state
	}
	report.Versions, report.Membership = status.GetOwnVersions(), status.NewMembership(s.environment.Config)
	freeBytes, _ := statefile.ReadFreeBytes(s.environment.Node.DataDirectory)
	report.FreeBytes = &freeBytes
	for _, fillReport := range s.reporters {
		fillReport(&report)
	}
	return report, nil
}
