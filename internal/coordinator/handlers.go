package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// operationTimeout bounds one try of a request. etcd drops a proposal that it forwarded to a dead
// leader without reporting it, so a request is repeated within requestTimeout.
const operationTimeout = requestTimeout / 2

// AcquireLeadershipEndpoint moves the etcd leader to the called member.
const AcquireLeadershipEndpoint rpc.Endpoint[rpc.Empty, rpc.Empty] = "/coordinator/acquire-leadership"

// AssumeSiteLostEndpoint takes a site, and lets the called member restore a quorum without waiting for that
// site's members. Entries that only they still hold are lost.
const AssumeSiteLostEndpoint rpc.Endpoint[string, rpc.Empty] = "/coordinator/assume-site-lost"

var errMemberStopped = rpc.Errorf(rpc.CodeUnavailable, "the etcd member is not running or has not caught up")

func (m *Member) registerEndpoints() {
	server := m.environment.Server
	StatusEndpoint.Handle(server, func(context.Context, rpc.Empty) (Status, error) { return m.GetStatus(), nil })
	AssumeSiteLostEndpoint.Handle(server, func(_ context.Context, site string) (rpc.Empty, error) {
		m.state.Update(func(state *memberState) {
			if !slices.Contains(state.lostSites, site) {
				state.lostSites = append(slices.Clip(state.lostSites), site)
			}
		})
		return rpc.Empty{}, nil
	})
	watchEndpoint.Handle(server, m.serveWatch)
	handleWithQuorum(m, joinEndpoint, m.replaceWithLearner)
	handleWithQuorum(m, readEndpoint, func(ctx context.Context, running *instance, _ rpc.Empty) (topology.State, error) {
		return running.readState(ctx)
	})
	handleWithQuorum(m, swapEndpoint, func(ctx context.Context, running *instance, request swapRequest) (swapResponse, error) {
		return running.swapState(ctx, request)
	})
	handleWithQuorum(m, createRecordEndpoint, func(ctx context.Context, running *instance, record topology.Record) (bool, error) {
		return running.createRecord(ctx, record)
	})
	handleWithQuorum(m, listRecordsEndpoint, func(ctx context.Context, running *instance, request listRequest) ([]topology.Record, error) {
		return running.listRecords(ctx, request)
	})
	handleWithQuorum(m, AcquireLeadershipEndpoint, func(ctx context.Context, running *instance, _ rpc.Empty) (rpc.Empty, error) {
		return rpc.Empty{}, running.acquireLeadership(ctx)
	})
}

// handleWithQuorum serves endpoint by repeating the idempotent operation for up to requestTimeout.
func handleWithQuorum[Request, Response any](
	m *Member, endpoint rpc.Endpoint[Request, Response],
	operation func(context.Context, *instance, Request) (Response, error),
) {
	endpoint.Handle(m.environment.Server, func(ctx context.Context, request Request) (Response, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		for {
			state, err := m.state.WaitUntil(ctx, isCaughtUp)
			if err != nil {
				return *new(Response), errMemberStopped
			}
			operationContext, cancelOperation := context.WithTimeout(ctx, operationTimeout)
			response, err := operation(operationContext, state.instance, request)
			cancelOperation()
			if err == nil || rpc.GetCode(err) != "" {
				return response, err
			}
			if host.Sleep(ctx, 50*time.Millisecond) != nil {
				return response, rpc.Errorf(rpc.CodeUnavailable, "etcd did not answer within %s: %v",
					requestTimeout, err)
			}
		}
	})
}

func isCaughtUp(state memberState) bool {
	return state.latest.Revision > 0
}

// serveWatch streams the states after known. It ends with the instance, so that the caller presents
// its known state to the next one.
func (m *Member) serveWatch(ctx context.Context, known topology.State, send func([]byte) error) error {
	state, err := m.state.WaitUntil(ctx, isCaughtUp)
	running := state.instance
	// The member can learn of a RunID during the watch, because its latest state trails each commit.
	isOtherRun := func(state memberState) bool {
		return known.RunID != "" && state.latest.RunID != "" && known.RunID != state.latest.RunID
	}
	if err == nil && known.Supersedes(state.latest) {
		err = running.advanceState(ctx, known)
	}
	for err == nil {
		state, err = m.state.WaitUntil(ctx, func(state memberState) bool {
			return state.instance != running || state.latest.Revision > known.Revision ||
				state.latest.Epoch > known.Epoch || isOtherRun(state)
		})
		if err != nil || state.instance != running {
			return errors.Join(errMemberStopped, err)
		}
		if isOtherRun(state) {
			return rpc.Errorf(rpc.CodeRefused, "the coordinator has run_id %s, and this node %s",
				state.latest.RunID, known.RunID)
		}
		known.Revision, known.Epoch = state.latest.Revision, state.latest.Epoch
		var message []byte
		if message, err = codec.Marshal(state.latest); err == nil {
			err = send(message)
		}
	}
	return err
}
