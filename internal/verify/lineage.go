package verify

import (
	"context"
	"errors"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// adoptLineagesEndpoint calls digestindex.Index.AdoptLineages on a replica, and returns the replica's own lineages.
const adoptLineagesEndpoint rpc.Endpoint[lineagesRequest, []digestindex.TableLineage] = "/verify/adopt-lineages"

type lineagesRequest struct {
	Epoch    uint64                     `json:"epoch"`
	Position change.Position            `json:"position"`
	Lineages []digestindex.TableLineage `json:"lineages"`
	// RestartableTables keep their lineage on the replica, and the primary adopts that. So the loss of the primary's
	// index costs no read of a replica.
	RestartableTables []change.TableName `json:"restartable_tables"`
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
	request := lineagesRequest{
		Epoch: c.verifier.state.Epoch, Position: primary.Position,
		Lineages: view.ListLineages(), RestartableTables: view.ListRestartableTables(),
	}
	view.Close()
	lineages, err := adoptLineagesEndpoint.Call(ctx, c.verifier.env.Client, c.agent, request)
	if err != nil || len(request.RestartableTables) == 0 {
		return err
	}
	return c.verifier.service.adoptLineages(ctx, request, lineages, true)
}

func (s *Service) exchangeLineages(ctx context.Context, request lineagesRequest) ([]digestindex.TableLineage, error) {
	if err := s.adoptLineages(ctx, request, request.Lineages, false); err != nil {
		return nil, err
	}
	view, err := s.hasher.OpenView(request.Position)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return view.ListLineages(), nil
}

// adoptLineages adopts those of request.RestartableTables if isPrimary, and otherwise those of the other tables.
func (s *Service) adoptLineages(
	ctx context.Context, request lineagesRequest, lineages []digestindex.TableLineage, isPrimary bool,
) error {
	index, err := s.hasher.WaitForIndex(ctx)
	if err := errors.Join(err, s.checkEpoch(request.Epoch)); err != nil {
		return err
	}
	isRestartable := map[change.TableName]bool{}
	for _, name := range request.RestartableTables {
		isRestartable[name] = true
	}
	isSelected := func(name change.TableName) bool { return isRestartable[name] == isPrimary }
	names, err := index.AdoptLineages(request.Position, lineages, isSelected)
	if len(names) > 0 {
		s.env.Logger.Info("indexing altered tables again, so that their digests are comparable with another copy's",
			"table_count", len(names), "table", names[0].String())
	}
	return err
}
