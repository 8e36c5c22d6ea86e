package logstore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/topologybackup"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// optionalAnswerTimeout bounds the wait for other sites if a store of this site knows the end of the log.
	optionalAnswerTimeout = time.Second
	// requiredAnswerTimeout bounds the first query, whose silent nodes the status then names. It exceeds the minimum idle
	// timeout of an RPC, so that the second query has a longer one.
	requiredAnswerTimeout = 6 * time.Second
	// confirmationPollInterval is how often a leader that waits for answers checks for a manual confirmation.
	confirmationPollInterval = time.Second
)

// queryReplicaPositions learns the epoch and the replicas' last transactions, for a primary whose server has started. The
// files of this site may have been restored together with the database. So every replica must answer, unless the
// process of a store has followed the log in this epoch.
func (s *Service) queryReplicaPositions(ctx context.Context, database databaseState, peers []rpc.Result[protocol.Description]) error {
	if database.row.State != control.StatePrimary || database.isStartConfirmed {
		return nil
	}
	if s.hasFollowedLog(database.getEpoch(), peers) {
		ctx, cancel := context.WithTimeout(ctx, optionalAnswerTimeout)
		defer cancel()
		_, err := s.askReplicas(ctx, database, peers)
		return err
	}
	return s.requireAnswers(ctx, database, peers, func(silentNodes []string) error {
		return fmt.Errorf("the primary refuses writes until nodes %v answer and have read their databases, "+
			"because it has restarted together with its log stores; "+
			"if it was not restored from a backup and no other site has become the primary, "+
			"run SELECT lagproof.confirm_start() on it", silentNodes)
	})
}

// hasFollowedLog reports whether the process of a store of this site has followed the log in epoch.
func (s *Service) hasFollowedLog(epoch uint64, peers []rpc.Result[protocol.Description]) bool {
	return s.getState().followedEpoch == epoch ||
		slices.ContainsFunc(peers, func(peer rpc.Result[protocol.Description]) bool { return peer.Response.FollowedEpoch == epoch })
}

// queryLogEnd is queryReplicaPositions for a leader.
func (l *leader) queryLogEnd(ctx context.Context, database databaseState, peers []rpc.Result[protocol.Description]) error {
	queryCtx, cancel := l.cancelOnConfirmation(ctx)
	defer cancel()
	if err := l.queryReplicaPositions(queryCtx, database, peers); err != nil {
		return err
	}
	cancel()
	return l.requireLogEnd(ctx, database, peers)
}

// cancelOnConfirmation returns a context that ends once the start is confirmed, so that capture resumes after a manual
// confirmation.
func (l *leader) cancelOnConfirmation(ctx context.Context) (context.Context, context.CancelFunc) {
	queryCtx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		defer cancel()
		var isConfirmed bool
		var err error
		for !isConfirmed && err == nil && host.Sleep(queryCtx, confirmationPollInterval) == nil {
			// Cancelling a query would close the connection that holds the lease.
			err = l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) (err error) {
				isConfirmed, err = fence.IsStartConfirmed(ctx, querier)
				return err
			})
		}
	})
	return queryCtx, func() { cancel(); poller.Wait() }
}

// requireLogEnd makes every replica answer before a primary that may have been restored opens, unless every store of
// the site has followed the log. A store cannot know whether the other has continued the log without it.
func (l *leader) requireLogEnd(ctx context.Context, database databaseState, peers []rpc.Result[protocol.Description]) error {
	epoch := database.getEpoch()
	haveAllFollowedLog := l.getState().followedEpoch == epoch &&
		!slices.ContainsFunc(peers, func(peer rpc.Result[protocol.Description]) bool { return peer.Response.FollowedEpoch != epoch })
	if database.row.State != control.StatePrimary || database.isStartConfirmed || haveAllFollowedLog {
		return nil
	}
	// A server that was running when an earlier timeline stored the anchor is a promoted standby, not a restored backup.
	var isFailover bool
	err := l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
		return querier.QueryRow(ctx, "SELECT "+postgres.TimelineSQL+" > $1 AND pg_postmaster_start_time() < $2",
			database.anchor.Timeline, database.anchor.WriteTime).Scan(&isFailover)
	})
	if err != nil || isFailover {
		return err
	}
	ctx, cancel := l.cancelOnConfirmation(ctx)
	defer cancel()
	return l.requireAnswers(ctx, database, peers, func(silentNodes []string) error {
		return fmt.Errorf("the primary may lack logged transactions and refuses writes until nodes %v answer, "+
			"because a log store of its site has stopped or restarted and the other may lack the end of the log; "+
			"start those nodes, or remove a lost site with lagproof region remove; "+
			"if it was not restored from a backup, you can run SELECT lagproof.confirm_start() on it", silentNodes)
	})
}

// requireAnswers returns the result of newRefusal unless every replica answers askReplicas. Only the RPC idle timeout,
// which adapts to a link's delay, bounds the second query.
func (s *Service) requireAnswers(
	ctx context.Context, database databaseState, peers []rpc.Result[protocol.Description], newRefusal func(silentNodes []string) error,
) error {
	initial, _ := s.env.Topology.Get()
	firstCtx, cancelFirst := context.WithTimeout(ctx, requiredAnswerTimeout)
	defer cancelFirst()
	silentNodes, err := s.askReplicas(firstCtx, database, peers)
	if len(silentNodes) == 0 {
		return err
	}
	refusal := newRefusal(silentNodes)
	s.state.Update(func(state *storeState) { state.lastError = refusal })
	ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, func(state topology.State) bool {
		return state.Epoch == initial.Epoch && slices.Equal(state.Sites, initial.Sites)
	})
	defer cancel()
	if silentNodes, err = s.askReplicas(ctx, database, peers); len(silentNodes) > 0 {
		return newRefusal(silentNodes)
	}
	s.state.Update(func(state *storeState) { state.lastError = err })
	return err
}

// askReplicas records the replicas' last transactions of the primary's epoch, and returns the agents that gave no
// complete answer.
func (s *Service) askReplicas(ctx context.Context, database databaseState, peers []rpc.Result[protocol.Description]) ([]string, error) {
	epoch := database.getEpoch()
	end := protocol.SelectLater(s.log.GetTail(), database.anchor.Point)
	for _, peer := range peers {
		end = protocol.SelectLater(end, peer.Response.Tail)
	}
	var calls sync.WaitGroup
	var answers []rpc.Result[protocol.Description]
	calls.Go(func() {
		answers = protocol.DescribeRetainedEndpoint.CallAll(ctx, s.env.Client, s.listReplicaAgents(), protocol.DescribeRequest{})
	})
	var reports []rpc.Result[topologybackup.Report]
	calls.Go(func() { reports = topologybackup.CollectReports(ctx, s.env, s.listReplicaAgents()) })
	var silentNodes []string
	for _, answer := range host.KnownTopologyEndpoint.CallAll(ctx, s.env.Client, s.listReplicaAgents(), rpc.Empty{}) {
		if s.env.Topology.Advance(answer.Response); answer.Err != nil {
			silentNodes = append(silentNodes, answer.Node.Name)
		}
	}
	calls.Wait()
	if known, _ := s.env.Topology.Get(); known.Epoch > epoch {
		return nil, fmt.Errorf("the database is the primary of epoch %d, but epoch %d has begun", epoch, known.Epoch)
	}
	for _, report := range reports {
		if report.Err != nil || report.Response.IsCacheOnly {
			silentNodes = append(silentNodes, report.Node.Name)
		} else if report.Response.Fence.Epoch > epoch {
			return nil, fmt.Errorf("the database is the primary of epoch %d, but the fence at site %s has epoch %d",
				epoch, report.Node.Site, report.Response.Fence.Epoch)
		}
	}
	// The topology that the answers brought can have other sites.
	var requiredNodes []string
	for _, agent := range s.listReplicaAgents() {
		index := slices.IndexFunc(answers, func(answer rpc.Result[protocol.Description]) bool {
			return answer.Node.Name == agent.Name && answer.Err == nil
		})
		if index < 0 || slices.Contains(silentNodes, agent.Name) {
			requiredNodes = append(requiredNodes, agent.Name)
		} else if last := protocol.SelectLater(answers[index].Response.Tail, answers[index].Response.Head); last.Epoch == epoch {
			s.recordFollower(last)
			if err := s.checkHistory(last); err != nil && rpc.GetCode(err) != protocol.CodeDiverged {
				return nil, err
			}
		}
	}
	return requiredNodes, nil
}

func (s *Service) listReplicaAgents() []config.Node {
	known, _ := s.env.Topology.Get()
	agents := s.env.Config.SelectNodes(config.RoleAgent, s.env.Node.Shard, "")
	return slices.DeleteFunc(agents, func(agent config.Node) bool {
		return agent.Site == s.env.Node.Site || !slices.Contains(known.Sites, agent.Site)
	})
}

// checkPrimary returns capture.ErrContinuity for a primary that is fenced for a recovery, or that has started and
// lacks its slot or cannot prove that it holds the log through end. Otherwise the primary accepts writes afterwards.
func (l *leader) checkPrimary(ctx context.Context, database databaseState, end segment.Point) error {
	if recovery.IsInProgress(database.fence, database.anchor.Point) {
		return fmt.Errorf("%w: the primary is fenced because it lacked logged transactions", capture.ErrContinuity)
	}
	if database.isStartConfirmed {
		return nil
	} else if database.slot.CommitLSN == 0 {
		return fmt.Errorf("%w: slot %s is missing or invalidated", capture.ErrContinuity, l.slotName)
	}
	if err := l.recoveryHandler.ProveContinuity(ctx, l.describeRecovery(database, end)); err != nil {
		return err
	}
	return l.confirmStart(ctx)
}

func (l *leader) confirmStart(ctx context.Context) error {
	return l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
		if isConfirmed, err := fence.IsStartConfirmed(ctx, querier); err != nil || isConfirmed {
			return err
		}
		return fence.ConfirmStart(ctx, querier)
	})
}
