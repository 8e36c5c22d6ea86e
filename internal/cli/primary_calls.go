package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify"
)

const (
	primaryRetryDelay   = 100 * time.Millisecond
	verifyStatusTimeout = 2 * time.Second
)

// findVerifier returns the first agent of shard that reports a running verifier. It needs no coordinator quorum.
func findVerifier(ctx context.Context, session *session, shard string) (config.Node, verify.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, verifyStatusTimeout)
	defer cancel()
	agents := session.config.SelectNodes(config.RoleAgent, shard, "")
	results := make(chan rpc.Result[verify.Status], len(agents))
	for _, agent := range agents {
		go func() {
			status, err := verify.StatusEndpoint.Call(ctx, session.client, agent, rpc.Empty{})
			results <- rpc.Result[verify.Status]{Node: agent, Response: status, Err: err}
		}()
	}
	var protocolError error
	for range agents {
		if result := <-results; result.Response.IsActive {
			return result.Node, result.Response, nil
		} else if errors.Is(result.Err, rpc.ErrOtherProtocol) {
			protocolError = result.Err
		}
	}
	if protocolError != nil {
		return config.Node{}, verify.Status{}, protocolError
	}
	return config.Node{}, verify.Status{}, rpc.Errorf(rpc.CodeUnavailable,
		"the agent of the primary of %s is unreachable; if its site is lost, run lagproof promote --to SITE", shard)
}

// findPrimary is findVerifier, and checks the configuration against the topology that the agent has cached.
func findPrimary(ctx context.Context, session *session, shard string) (config.Node, error) {
	agent, _, err := findVerifier(ctx, session, shard)
	if err != nil {
		return agent, err
	}
	known, err := host.KnownTopologyEndpoint.Call(ctx, session.client, agent, rpc.Empty{})
	if err != nil {
		return agent, err
	}
	session.topology.Advance(known)
	if err := known.CheckConfiguration(session.config); err != nil {
		return agent, rpc.Errorf(rpc.CodeRefused, "%v", err)
	}
	return agent, nil
}

// callPrimaries calls endpoint on the primary's agent of each of shards, and returns the results in that order.
func callPrimaries[Request, Response any](
	ctx context.Context, session *session, shards []config.Shard, endpoint rpc.Endpoint[Request, Response],
	request Request,
) ([]rpc.Result[Response], error) {
	state, _ := session.findState(ctx)
	if err := errors.Join(checkRunning(state), session.checkConfiguration(state)); err != nil {
		return nil, err
	}
	results := make([]rpc.Result[Response], len(shards))
	var group sync.WaitGroup
	for index, shard := range shards {
		group.Go(func() {
			results[index] = callPrimary(ctx, session, shard.Name, state.PrimarySite, endpoint, request)
		})
	}
	group.Wait()
	// Without a quorum, findPrimary has learned the topology.
	state, _ = session.topology.Get()
	if err := session.checkConfiguration(state); err != nil {
		return nil, err
	}
	return results, nil
}

// callPrimary repeats a call until the primary's agent answers it or ctx ends. primarySite is empty if it is unknown.
func callPrimary[Request, Response any](
	ctx context.Context, session *session, shard, primarySite string, endpoint rpc.Endpoint[Request, Response],
	request Request,
) rpc.Result[Response] {
	for {
		var result rpc.Result[Response]
		result.Node, _ = session.config.FindAgent(shard, primarySite)
		if primarySite == "" {
			result.Node, result.Err = findPrimary(ctx, session, shard)
		}
		if result.Err == nil {
			result.Response, result.Err = endpoint.Call(ctx, session.client, result.Node, request)
		}
		code := rpc.GetCode(result.Err)
		if result.Err == nil || (code != "" && code != rpc.CodeUnavailable) {
			return result
		}
		if err := host.Sleep(ctx, primaryRetryDelay); err != nil {
			if !errors.Is(result.Err, err) {
				result.Err = fmt.Errorf("%w (%w)", result.Err, err)
			}
			return result
		}
		state, _ := session.findState(ctx)
		if err := checkRunning(state); err != nil {
			return rpc.Result[Response]{Err: err}
		}
		primarySite = state.PrimarySite
	}
}

// selectShards returns the shard called name, or every shard if name is empty. It also checks the names of sites that
// are not empty.
func (s *session) selectShards(name string, sites ...string) ([]config.Shard, error) {
	for _, site := range sites {
		if _, isFound := s.config.FindSite(site); site != "" && !isFound {
			return nil, exitErrorf(exitUsage, "site %q is not one of %v", site, s.config.GetSiteNames())
		}
	}
	if name == "" {
		return s.config.Shards, nil
	}
	shard, isFound := s.config.FindShard(name)
	if !isFound {
		return nil, exitErrorf(exitUsage, "shard %q is not in the configuration", name)
	}
	return []config.Shard{shard}, nil
}
