package cutover

import (
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// profileEndpoint returns the copy's profile: a new one if the request is true, and otherwise the latest.
	profileEndpoint rpc.Endpoint[bool, observable.Profile] = "/cutover/profile"
	versionEndpoint rpc.Endpoint[rpc.Empty, copyVersion]   = "/cutover/version"
)

const (
	inspectionInterval = 5 * time.Second
	// blockedInspectionInterval applies while a condition is not accepted, so that its removal shows soon.
	blockedInspectionInterval = time.Second
	// inspectionIdleRatio limits the share of time that the inspection of a large catalog takes.
	inspectionIdleRatio = 20
)

// copyVersion changes with everything of one copy that the readiness conditions cover and the final match does not.
type copyVersion struct {
	State   catalog.StateVersion `json:"state"`
	Profile string               `json:"profile"`
}

func (v copyVersion) listChanges(earlier copyVersion) []string {
	parts := v.State.ListChanges(earlier.State)
	if v.Profile != earlier.Profile {
		parts = append(parts, "a setting, a replication slot or a materialized view")
	}
	return parts
}

// inspection holds the conditions of a copy while primarySite is the primary.
type inspection struct {
	primarySite string
	server      observable.Server
	conditions  []readiness.Condition
	// omissions is set on the primary.
	omissions []observable.Omission
	// hasFailed is true if the profiles could not be compared.
	hasFailed bool
}

// inspector compares the profile of an agent's copy with the primary's.
type inspector struct {
	environment *host.Environment
	querier     observable.Querier
	reader      *observable.Reader
	latest      host.Watched[inspection]
	// inspectionMutex and profileMutex keep an earlier result from replacing a later one.
	inspectionMutex, profileMutex sync.Mutex
	profile                       host.Watched[*observable.Profile]
}

func newInspector(environment *host.Environment, querier observable.Querier) (*inspector, error) {
	reader, err := observable.NewReader(environment.GetDatabase(), querier, environment.Config.Schema.Exclude)
	if err != nil {
		return nil, err
	}
	reader.AppliesHBARules = len(environment.Config.Gateway.AllowedNetworks) == 0
	i := &inspector{environment: environment, querier: querier, reader: reader}
	profileEndpoint.Handle(environment.Server, func(ctx context.Context, isNew bool) (observable.Profile, error) {
		if profile, _ := i.profile.Get(); profile != nil && !isNew {
			return *profile, nil
		}
		return i.readProfile(ctx)
	})
	versionEndpoint.Handle(environment.Server, func(ctx context.Context, _ rpc.Empty) (copyVersion, error) {
		return i.readVersion(ctx)
	})
	return i, nil
}

// run repeats the inspection while the site takes part in the migration, until ctx ends.
func (i *inspector) run(ctx context.Context) {
	defer i.reader.Close()
	store := i.environment.Topology
	isRunning := func(state topology.State) bool { return state.IsRunningAt(i.environment.Node.Site) }
	host.RunWithRetry(ctx, i.environment.Logger, "inspect the copy", func(ctx context.Context) error {
		if _, err := topology.WaitUntil(ctx, store, isRunning); err != nil {
			return err
		}
		ctx, cancel := topology.CancelUnless(ctx, store, isRunning)
		defer cancel()
		for ctx.Err() == nil {
			startTime, maxDelay := time.Now(), time.Minute
			state, _ := store.Get()
			result := i.inspectCopy(ctx, false)
			interval := inspectionInterval
			if !result.hasFailed {
				interval = max(interval, i.readScanInterval(ctx))
			}
			for _, condition := range result.conditions {
				if !state.IsConditionAccepted(condition) {
					interval = blockedInspectionInterval
				}
			}
			// The duration of a failure is usually a timeout, and says nothing about the size of the catalog.
			if result.hasFailed {
				maxDelay = inspectionInterval
			}
			delay := min(max(interval, inspectionIdleRatio*time.Since(startTime)), maxDelay)
			i.waitForNextInspection(ctx, state.Epoch, delay)
		}
		i.reader.Disconnect()
		return nil
	})
}

func (i *inspector) readScanInterval(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, inspectionInterval)
	defer cancel()
	return catalog.ReadScanInterval(ctx, i.querier)
}

// waitForNextInspection returns after delay, or soon after the cutover that ends epoch.
func (i *inspector) waitForNextInspection(ctx context.Context, epoch uint64, delay time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	_, err := topology.WaitUntil(ctx, i.environment.Topology, func(state topology.State) bool {
		return state.Epoch != epoch
	})
	if err == nil {
		// The new primary first serves the transactions that the gateways held.
		_ = host.Sleep(ctx, fallbackDelay)
	}
}

// inspectCopy stores and returns the result. With isForCutover it relies on no earlier profile of the primary.
func (i *inspector) inspectCopy(ctx context.Context, isForCutover bool) inspection {
	i.inspectionMutex.Lock()
	defer i.inspectionMutex.Unlock()
	state, _ := i.environment.Topology.Get()
	result, err := i.compareProfiles(ctx, state.PrimarySite, isForCutover)
	if err != nil {
		condition := i.newUnknownCondition(state, "the server's settings could not be compared: "+err.Error())
		result.conditions, result.hasFailed = []readiness.Condition{condition}, true
	}
	// A caller's timeout says nothing about this copy.
	if ctx.Err() == nil {
		i.latest.Update(func(latest *inspection) { *latest = result })
	}
	return result
}

func (i *inspector) compareProfiles(ctx context.Context, primarySite string, isForCutover bool) (inspection, error) {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	own, err := i.readProfile(ctx)
	result := inspection{primarySite: primarySite, server: own.Server}
	if err != nil || primarySite == i.environment.Node.Site {
		result.conditions, result.omissions = observable.ListPrimaryConditions(own), own.Omissions
		return result, err
	}
	agent, _ := i.environment.Config.FindAgent(i.environment.Node.Shard, primarySite)
	primary, err := profileEndpoint.Call(ctx, i.environment.Client, agent, isForCutover)
	result.conditions = slices.DeleteFunc(observable.Compare(primary, own), func(condition readiness.Condition) bool {
		// A rollback returns the application to the protection that it had.
		return condition.Name == observable.DataChecksumsConditionName &&
			i.environment.Node.Site == i.environment.Config.SourceSite
	})
	return result, err
}

func (i *inspector) readProfile(ctx context.Context) (observable.Profile, error) {
	i.profileMutex.Lock()
	defer i.profileMutex.Unlock()
	state, _ := i.environment.Topology.Get()
	profile, err := i.reader.ReadProfile(ctx, func(viewName string) bool {
		return !state.IsAccepted(readiness.FormatName(readiness.KindMaterializedView, viewName))
	})
	if err == nil {
		i.profile.Update(func(latest **observable.Profile) { *latest = &profile })
	}
	return profile, err
}

func (i *inspector) readVersion(ctx context.Context) (version copyVersion, err error) {
	if version.State, err = catalog.ReadStateVersion(ctx, i.querier); err == nil {
		version.Profile, err = i.reader.ReadVersion(ctx)
	}
	return version, err
}

// getInspection returns the latest result, or a condition that says that there is none for the current primary.
func (i *inspector) getInspection() inspection {
	latest, _ := i.latest.Get()
	if state, _ := i.environment.Topology.Get(); latest.primarySite != state.PrimarySite {
		latest.conditions = []readiness.Condition{
			i.newUnknownCondition(state, "the server's settings have not been compared yet; wait"),
		}
	}
	return latest
}

// isUnknownCondition reports whether condition is from newUnknownCondition. All others of its kind have a name.
func isUnknownCondition(condition readiness.Condition) bool {
	return condition.Kind == readiness.KindSetting && condition.Name == ""
}

func (i *inspector) newUnknownCondition(state topology.State, message string) readiness.Condition {
	return readiness.Condition{
		Kind: readiness.KindSetting, Message: message, IsTargetOnly: state.PrimarySite != i.environment.Node.Site,
	}
}
