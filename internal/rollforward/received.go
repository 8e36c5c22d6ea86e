package rollforward

import (
	"context"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/reconcile"
)

// The log holds no sequences, roles or clustered indexes. This file reads them from the nodes that have received them.

// answerTimeout is how long a node that may be lost has to answer.
const answerTimeout = 2 * time.Second

// SequenceHistoryEndpoint, on a replica's agent, returns its samples of the primary's sequences.
const SequenceHistoryEndpoint rpc.Endpoint[rpc.Empty, fence.SequenceHistory] = "/log/sequence-history"

// retainedAccessEndpoint, on a log store, returns the latest request of access.RetainEndpoint.
const retainedAccessEndpoint rpc.Endpoint[rpc.Empty, access.Received] = "/log/retained-access"

// registerAccessEndpoints makes a log store keep the primary's roles in memory. If every store of the site restarts
// together with the primary, its confirmation waits for the replicas, which then supply them.
func registerAccessEndpoints(server *rpc.Server) {
	var retained host.Watched[access.Received]
	access.RetainEndpoint.Handle(server, func(_ context.Context, latest access.Received) (rpc.Empty, error) {
		retained.Update(func(value *access.Received) { *value = latest })
		return rpc.Empty{}, nil
	})
	retainedAccessEndpoint.Handle(server, func(context.Context, rpc.Empty) (access.Received, error) {
		value, _ := retained.Get()
		return value, nil
	})
}

// readReceivedAccess returns the latest roles of the primary among the replicas and stores that answer.
func (r *attempt) readReceivedAccess(ctx context.Context) access.Received {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	stores := r.env.Config.SelectNodes(config.RoleLogStore, r.env.Node.Shard, r.env.Node.Site)
	var storeAnswers []rpc.Result[access.Received]
	var calls sync.WaitGroup
	calls.Go(func() { storeAnswers = retainedAccessEndpoint.CallAll(ctx, r.env.Client, stores, rpc.Empty{}) })
	replicaAnswers := access.ReceivedEndpoint.CallAll(ctx, r.env.Client, r.ListReplicaAgents(), rpc.Empty{})
	calls.Wait()
	return selectLatestAccess(r.Epoch, storeAnswers, replicaAnswers)
}

// selectLatestAccess prefers a store at an equal version. It has the primary's own export, whereas a replica may not have
// adopted a value, or may be unable to read passwords.
func selectLatestAccess(
	epoch uint64, storeAnswers, replicaAnswers []rpc.Result[access.Received],
) (latest access.Received) {
	for _, answer := range slices.Concat(storeAnswers, replicaAnswers) {
		if record := answer.Response.Record; record.Epoch == epoch && record.Version > latest.Record.Version {
			latest = answer.Response
		}
	}
	return latest
}

// readSequenceHistory returns the history with the latest sample among the replicas that answer.
func (r *attempt) readSequenceHistory(ctx context.Context) (latest fence.SequenceHistory) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, answer := range SequenceHistoryEndpoint.CallAll(ctx, r.env.Client, r.ListReplicaAgents(), rpc.Empty{}) {
		if answer.Response.Latest.Time.After(latest.Latest.Time) {
			latest = answer.Response
		}
	}
	return latest
}

// readReceivedClustering returns the clustered indexes of the replicas that answer.
func (r *attempt) readReceivedClustering(ctx context.Context) (received []reconcile.ReceivedClustering) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for _, answer := range reconcile.ReceivedClusteringEndpoint.CallAll(ctx, r.env.Client, r.ListReplicaAgents(), rpc.Empty{}) {
		if answer.Err == nil {
			received = append(received, answer.Response)
		}
	}
	return received
}
