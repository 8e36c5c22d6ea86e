package verify

import (
	"context"
	"errors"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// adoptLineagesEndpoint calls digestindex.Index.AdoptLineages on a replica.
const adoptLineagesEndpoint rpc.Endpoint[lineagesRequest, rpc.Empty] = "/verify/adopt-lineages"

type lineagesRequest struct {
	Epoch    uint64                     `json:"epoch"`
	Position change.Position            `json:"position"`
	Lineages []digestindex.TableLineage `json:"lineages"`
}

// maskOtherLineages makes a replica's checkpoint pending if its lineages differ from the primary's, unless the
// definitions are a mismatch anyway.
func maskOtherLineages(primary, replica digest.Checkpoint) digest.Checkpoint {
	if primary.LineageDigest != replica.LineageDigest && !replica.IsCatalogStale &&
		(!primary.IsComplete || primary.SchemaDigest == replica.SchemaDigest) {
		replica.IsComplete, replica.IsCatalogStale = false, true
		replica.PendingReason = "an altered table must be indexed again in the primary's form"
	}
	return replica
}

// alignLineages makes the later checkpoints of the replica comparable with the primary's.
func (c *replicaComparer) alignLineages(ctx context.Context, primary, replica digest.Checkpoint) error {
	if primary.LineageDigest == replica.LineageDigest || primary.SchemaDigest != replica.SchemaDigest ||
		primary.IsCatalogStale || replica.IsCatalogStale {
		return nil
	}
	view, err := c.verifier.service.hasher.OpenView(primary.Position)
	if err != nil {
		return err
	}
	request := lineagesRequest{Epoch: c.verifier.state.Epoch, Position: primary.Position, Lineages: view.ListLineages()}
	view.Close()
	_, err = adoptLineagesEndpoint.Call(ctx, c.verifier.env.Client, c.agent, request)
	return err
}

func (s *Service) adoptLineages(ctx context.Context, request lineagesRequest) (rpc.Empty, error) {
	index, err := s.hasher.WaitForIndex(ctx)
	if err := errors.Join(err, s.checkEpoch(request.Epoch)); err != nil {
		return rpc.Empty{}, err
	}
	names, err := index.AdoptLineages(request.Position, request.Lineages)
	if len(names) > 0 {
		s.env.Logger.Info("indexing altered tables again, so that their digests are comparable with another copy's",
			"table_count", len(names), "table", names[0].String())
	}
	return rpc.Empty{}, err
}
