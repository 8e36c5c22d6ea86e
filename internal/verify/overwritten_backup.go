package verify

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// Every copy has the wrong row of a mismatch with ledger.ResolutionOverwritten. So each replica keeps those mismatches
// in its lagproof.mismatch_backup, from which a promoted copy inherits them.

const (
	saveOverwrittenEndpoint rpc.Endpoint[overwrittenBackup, rpc.Empty] = "/verify/save-overwritten"
	loadBackupEndpoint      rpc.Endpoint[epochRange, ledger.Backup]    = "/verify/load-backup"
)

const acceptancesFormatVersion = 1

type epochRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

type overwrittenBackup struct {
	Epoch      uint64            `json:"epoch"`
	Mismatches []ledger.Mismatch `json:"mismatches"`
	// Accepted overrules the backup of a replica that has missed an acceptance.
	Accepted []ledger.Finding `json:"accepted,omitempty"`
}

// sendOverwritten keeps the replica's backup current.
func (c *replicaComparer) sendOverwritten(ctx context.Context) error {
	verifier, history := c.verifier, c.verifier.service.ledger
	// A replica that has been compared has the table, and the ledger has been restored by then.
	_, err := verifier.progress.WaitUntil(ctx, func(current progress) bool {
		return !current.copies[c.agent.Site].comparedAt.IsZero()
	})
	for sentCount, sentRevision := int64(-1), uint64(0); err == nil; err = host.Sleep(ctx, backupPollInterval) {
		counts := history.GetCounts()
		revision := counts.MismatchRevisions[verifier.state.PrimarySite]
		if counts.OverwrittenCount == sentCount && (sentCount == 0 || revision == sentRevision) {
			continue
		}
		request := overwrittenBackup{Epoch: verifier.state.Epoch}
		if request.Mismatches, err = history.ListOverwritten(verifier.state.PrimarySite); err != nil {
			return err
		}
		if request.Accepted, err = history.ListAccepted(); err != nil {
			return err
		}
		_, err = saveOverwrittenEndpoint.Call(ctx, verifier.env.Client, c.agent, request)
		if err != nil {
			return err
		}
		sentCount, sentRevision = counts.OverwrittenCount, revision
	}
	return err
}

func (s *Service) saveOverwritten(ctx context.Context, request overwrittenBackup) (rpc.Empty, error) {
	if err := s.checkEpoch(request.Epoch); err != nil {
		return rpc.Empty{}, err
	}
	if err := statefile.Save(s.getAcceptancesPath(), acceptancesFormatVersion, request.Accepted); err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, s.storeBackup(ctx, request.Epoch, ledger.Backup{Mismatches: request.Mismatches})
}

// loadOverwritten returns what saveOverwritten has stored within epochs.
func (s *Service) loadOverwritten(ctx context.Context, epochs epochRange) (ledger.Backup, error) {
	backup, err := s.loadBackup(ctx, epochs)
	if err != nil {
		return backup, err
	}
	if _, err := statefile.Load(s.getAcceptancesPath(), acceptancesFormatVersion, &backup.Accepted); err != nil {
		s.env.Logger.Warn("ignoring the saved acceptances, whose mismatches may open again", "error", err.Error())
	}
	return backup, nil
}

func (s *Service) getAcceptancesPath() string {
	return filepath.Join(s.env.Node.DataDirectory, "accepted-mismatches.json")
}

// inheritOverwritten adds to the ledger what this copy and the reachable survivors have received since the last cutover.
func (v *Verifier) inheritOverwritten(ctx context.Context) error {
	epochs, sites := epochRange{First: v.state.Epoch, Last: v.state.Epoch - 1}, slices.Clone(v.GetReplicaSites())
	for start, _ := v.state.FindEpochStart(epochs.First); start.Promotion != nil; {
		// A lost primary has not received the acceptances that followed its loss.
		sites = slices.DeleteFunc(sites, func(site string) bool { return site == start.PreviousSite })
		epochs.First--
		start, _ = v.state.FindEpochStart(epochs.First)
	}
	if epochs.First > epochs.Last {
		return nil
	}
	backup, err := v.service.loadOverwritten(ctx, epochs)
	if err != nil {
		return err
	}
	agents := slices.DeleteFunc(v.env.Config.SelectNodes(config.RoleAgent, v.env.Node.Shard, ""), func(agent config.Node) bool {
		return !slices.Contains(sites, agent.Site)
	})
	callCtx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	mismatches, accepted := backup.Mismatches, backup.Accepted
	for _, answer := range loadBackupEndpoint.CallAll(callCtx, v.env.Client, agents, epochs) {
		mismatches = append(mismatches, answer.Response.Mismatches...)
		accepted = append(accepted, answer.Response.Accepted...)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	slices.SortFunc(mismatches, func(a, b ledger.Mismatch) int { return cmp.Compare(a.ID, b.ID) })
	mismatches = slices.CompactFunc(mismatches, func(a, b ledger.Mismatch) bool { return a.ID == b.ID })
	return v.service.ledger.InheritOverwritten(v.newComparison(0), ledger.RemoveAccepted(mismatches, accepted))
}
