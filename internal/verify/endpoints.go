package verify

import (
	"context"
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// Endpoints of the primary's agent.
const (
	// VerifyEndpoint emits a checkpoint and returns the first match or mismatch at or after it.
	VerifyEndpoint rpc.Endpoint[rpc.Empty, verdict.Decision] = "/verify/now"
	// WaitForVerdictEndpoint waits for a match or mismatch at exactly one position, without the sites that a cutover skips.
	WaitForVerdictEndpoint rpc.Endpoint[VerdictRequest, verdict.Decision] = "/verify/verdict"
	// MismatchesEndpoint and IncidentsEndpoint return one page of the ledger.
	MismatchesEndpoint rpc.Endpoint[ledger.Filter, []ledger.Mismatch] = "/verify/mismatches"
	IncidentsEndpoint  rpc.Endpoint[ledger.Filter, []ledger.Incident] = "/verify/incidents"
	// StatusEndpoint returns Service.GetStatus.
	StatusEndpoint rpc.Endpoint[rpc.Empty, Status] = "/verify/status"
)

// Endpoints that the verifier calls on the agent of each replica.
const (
	// checkpointsEndpoint streams a checkpointBatch for the checkpoints after the position.
	checkpointsEndpoint rpc.StreamEndpoint[replicaRequest] = "/verify/checkpoints"
	// releaseEndpoint discards the checkpoints through the position.
	releaseEndpoint rpc.Endpoint[replicaRequest, rpc.Empty] = "/verify/release"
	// finishResyncEndpoint reports that the replica equalled the primary at the position.
	finishResyncEndpoint rpc.Endpoint[replicaRequest, rpc.Empty] = "/verify/finish-resync"
)

const (
	maxCheckpointBatchSize = 256
	// emptyBatchInterval is how often a replica that seals nothing reports its state.
	emptyBatchInterval = 2 * time.Second
)

// VerdictRequest names a checkpoint.
type VerdictRequest struct {
	Position change.Position `json:"position"`
}

type replicaRequest struct {
	// Epoch lets a replica refuse a verifier that missed a cutover.
	Epoch    uint64          `json:"Epoch"`
	Position change.Position `json:"Position"`
}

type checkpointBatch struct {
	Checkpoints []digest.Checkpoint `json:"Checkpoints"`
	IsCopying   bool                `json:"IsCopying"`
	// InstanceID is that of the digest index that sealed Checkpoints.
	InstanceID uint64 `json:"InstanceID"`
	// Refusals was read after Checkpoints were sealed.
	Refusals ledger.Refusals `json:"refusals,omitzero"`
}

func (s *Service) registerEndpoints() {
	HandleOnPrimary(s, VerifyEndpoint, func(verifier *Verifier, ctx context.Context, _ rpc.Empty) (verdict.Decision, error) {
		return verifier.VerifyNow(ctx)
	})
	HandleOnPrimary(s, TrialVerdictEndpoint, (*Verifier).runTrial)
	HandleOnPrimary(s, WaitForVerdictEndpoint, func(verifier *Verifier, ctx context.Context, request VerdictRequest) (verdict.Decision, error) {
		record, err := verifier.waitForRecord(ctx, request.Position, verifier.getSkippedSites()...)
		return record.Decide(), err
	})
	HandleOnPrimary(s, MismatchesEndpoint, func(_ *Verifier, _ context.Context, filter ledger.Filter) ([]ledger.Mismatch, error) {
		return s.ledger.ListMismatches(filter)
	})
	HandleOnPrimary(s, IncidentsEndpoint, func(verifier *Verifier, ctx context.Context, filter ledger.Filter) ([]ledger.Incident, error) {
		incidents, err := s.ledger.ListIncidents(filter)
		if err == nil && len(incidents) == 0 {
			err = verifier.CheckTableName(ctx, filter.Table)
		}
		return incidents, err
	})
	HandleOnPrimary(s, EvidenceEndpoint, (*Verifier).collectEvidence)
	localize.RegisterEndpoints(s.env.Server, s.hasher)
	tableDigestsEndpoint.Handle(s.env.Server, s.readTableDigests)
	adoptLineagesEndpoint.Handle(s.env.Server, s.exchangeLineages)
	HorizonEndpoint.Handle(s.env.Server, s.loadHorizon)
	saveHorizonEndpoint.Handle(s.env.Server, s.saveHorizon)
	saveOverwrittenEndpoint.Handle(s.env.Server, s.saveOverwritten)
	loadBackupEndpoint.Handle(s.env.Server, s.loadOverwritten)
	clearDamageEndpoint.Handle(s.env.Server, s.clearDamage)
	historyEndpoint.Handle(s.env.Server, s.exportHistory)
	finishResyncEndpoint.Handle(s.env.Server, func(ctx context.Context, request replicaRequest) (rpc.Empty, error) {
		if err := s.checkEpoch(request.Epoch); err != nil {
			return rpc.Empty{}, err
		}
		return rpc.Empty{}, s.replica.FinishResync(ctx, request.Position)
	})
	StatusEndpoint.Handle(s.env.Server, func(context.Context, rpc.Empty) (Status, error) { return s.GetStatus(), nil })
	omissionsEndpoint.Handle(s.env.Server, s.listOmissions)
	checkpointsEndpoint.Handle(s.env.Server, s.streamCheckpoints)
	releaseEndpoint.Handle(s.env.Server, func(_ context.Context, request replicaRequest) (rpc.Empty, error) {
		err := s.checkEpoch(request.Epoch)
		if err == nil {
			s.primaryContact.recordCall(time.Now())
			s.hasher.Release(request.Position)
		}
		return rpc.Empty{}, err
	})
}

func (s *Service) checkEpoch(epoch uint64) error {
	if state, _ := s.env.Topology.Get(); epoch < state.Epoch {
		return rpc.Errorf(rpc.CodeRefused, "the request has epoch %d, which precedes the current epoch %d",
			epoch, state.Epoch)
	}
	return nil
}

// streamCheckpoints sends the checkpoints of one open digest index, and fails once that index closes. The verifier uses
// each checkpoint as the base of the next, and after a failover another index can seal the same position with other
// rows.
func (s *Service) streamCheckpoints(ctx context.Context, request replicaRequest, send func([]byte) error) error {
	var index *digestindex.Index
	var refusals ledger.Refusals
	for after := request.Position; ; {
		var checkpoints []digest.Checkpoint
		var err error
		listCtx, cancel := context.WithTimeout(ctx, emptyBatchInterval)
		if after == request.Position {
			index, err = s.hasher.WaitForIndex(listCtx)
		}
		if err == nil {
			checkpoints, err = index.ListCheckpoints(listCtx, after, maxCheckpointBatchSize)
		}
		cancel()
		switch {
		case err != nil && index != nil && index.Context().Err() != nil:
			if after != request.Position {
				return rpc.Errorf(rpc.CodeUnavailable, "the digest index was closed: %v",
					context.Cause(index.Context()))
			}
		case err != nil && !errors.Is(err, context.DeadlineExceeded):
			return err
		}
		if err := s.checkEpoch(request.Epoch); err != nil {
			return err
		}
		batch := checkpointBatch{Checkpoints: checkpoints}
		if len(checkpoints) > 0 {
			after, refusals = checkpoints[len(checkpoints)-1].Position, s.readRefusals(ctx, refusals)
			batch.InstanceID = index.GetInstanceID()
		} else {
			batch.IsCopying = s.replica.GetStatus().State == control.StateCopying
		}
		batch.Refusals = refusals
		if err := sendMessage(send, batch); err != nil {
			return err
		}
	}
}

func sendMessage(send func([]byte) error, value any) error {
	message, err := codec.Marshal(value)
	if err != nil {
		return err
	}
	return send(message)
}
