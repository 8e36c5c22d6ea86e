package verify

import (
	"context"
	"errors"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/report"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

const (
	// EvidenceEndpoint returns, on the primary's agent, the part of a report that describes its shard.
	EvidenceEndpoint rpc.Endpoint[EvidenceRequest, report.Shard] = "/verify/evidence"
	// tableDigestsEndpoint returns the digests of one copy at a retained checkpoint, by table.
	tableDigestsEndpoint rpc.Endpoint[EvidenceRequest, map[string]report.Copy] = "/verify/tables"
)

// EvidenceRequest selects the evidence of one checkpoint.
type EvidenceRequest struct {
	// Position is 0 for a new checkpoint.
	Position change.Position `json:"Position"`
	// Table is empty for every table. Range applies to Table.
	Table string         `json:"Table"`
	Range hashtree.Range `json:"Range"`
}

func (v *Verifier) collectEvidence(ctx context.Context, request EvidenceRequest) (report.Shard, error) {
	if request.Position != 0 {
		return v.collectStoredEvidence(ctx, request)
	}
	defer v.RetainCheckpoints()()
	decision, err := v.VerifyNow(ctx)
	if err != nil {
		return report.Shard{}, err
	}
	request.Position = decision.Position
	record, _, err := v.service.ledger.GetRecord(request.Position)
	if err != nil {
		return report.Shard{}, err
	}
	shard, err := v.newReportShard(ctx, record)
	if err != nil {
		return shard, err
	}
	shard.Reason = v.decideDespiteRefusals(record).Reason
	if verdict.IsUndecidable(len(record.Sites)) {
		return shard, nil
	}
	agents := slices.DeleteFunc(v.env.Config.SelectNodes(
		config.RoleAgent, v.env.Node.Shard, "",
	), func(agent config.Node) bool {
		return record.GetPendingReason(agent.Site) != ""
	})
	digestsBySite := map[string]map[string]report.Copy{}
	for _, result := range tableDigestsEndpoint.CallAll(ctx, v.env.Client, agents, request) {
		if result.Err != nil {
			return report.Shard{}, rpc.Errorf(rpc.CodeUnavailable, "%v", result.Err)
		}
		digestsBySite[result.Node.Site] = result.Response
	}
	shard.Tables = report.NewTables(record.Sites, digestsBySite)
	if request.Table != "" && len(shard.Tables) == 0 {
		return shard, newUnknownTableError(request)
	}
	return shard, nil
}

// collectStoredEvidence answers from the ledger, because the copies no longer have the trees of the position.
func (v *Verifier) collectStoredEvidence(ctx context.Context, request EvidenceRequest) (report.Shard, error) {
	history := v.service.ledger
	var record verdict.Record
	if err := history.ScanRecords(request.Position, func(next verdict.Record) bool {
		record = next
		return false
	}); err != nil {
		return report.Shard{}, err
	}
	switch record.Position {
	case request.Position:
	case 0:
		return report.Shard{}, rpc.Errorf(rpc.CodeRefused, "%s has no checkpoint at or after position %d",
			v.env.Node.Shard, request.Position)
	default:
		return report.Shard{}, rpc.Errorf(rpc.CodeRefused,
			"%s has no recorded checkpoint at position %d; the next is at position %d",
			v.env.Node.Shard, request.Position, record.Position)
	}
	shard, err := v.newReportShard(ctx, record)
	if err != nil {
		return shard, err
	}
	decision, err := v.decideFromHistory(record)
	if shard.Reason = decision.Reason; err != nil || request.Table == "" {
		return shard, err
	}
	tableNames, err := history.GetTableNames(record.Checkpoints[record.PrimarySite].SchemaDigest)
	if err != nil {
		return shard, err
	}
	table := report.Table{Name: request.Table, Verdict: verdict.Match}
	if shard.Verdict != verdict.Match {
		table.Verdict = verdict.Pending
		table.MismatchCount, err = history.CountMismatchesAt(request.Position, request.Table, request.Range)
		if table.MismatchCount > 0 {
			table.Verdict = verdict.Mismatch
		}
	} else if !slices.Contains(tableNames, request.Table) {
		err = newUnknownTableError(request)
	}
	shard.Tables = []report.Table{table}
	return shard, err
}

// CheckTableName returns an error unless name is empty or that of a migrated table.
func (v *Verifier) CheckTableName(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	conn, err := postgres.Connect(ctx, v.env.GetDatabase(), "verify")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	tables, err := catalog.LoadTables(ctx, conn, v.env.Config.Schema.Exclude)
	if err == nil && !slices.ContainsFunc(tables, func(table *catalog.Table) bool {
		return table.Name.String() == name
	}) {
		return rpc.Errorf(rpc.CodeInvalid, "%q is not a migrated table; name a table or leaf partition as SCHEMA.TABLE",
			name)
	}
	return err
}

func newUnknownTableError(request EvidenceRequest) error {
	return rpc.Errorf(
		rpc.CodeInvalid, "%q is not a verified table at position %d; name a table or leaf partition as SCHEMA.TABLE",
		request.Table, request.Position,
	)
}

func (s *Service) readTableDigests(_ context.Context, request EvidenceRequest) (map[string]report.Copy, error) {
	view, err := s.hasher.OpenView(request.Position)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	digests := map[string]report.Copy{}
	for _, summary := range view.GetTables() {
		if request.Table != "" && request.Table != summary.Name.String() {
			continue
		}
		if request.Range.Bits > 0 && summary.PendingReason == "" {
			table, err := view.OpenTable(summary.Name)
			if err != nil {
				return nil, err
			}
			sums, err := table.GetChildren(request.Range, 0)
			if err != nil {
				return nil, err
			}
			summary.Root = sums[0]
		}
		digests[summary.Name.String()] = report.NewCopy(s.env.Node.Site, summary)
	}
	return digests, nil
}

// saveTableNames records, once for each schema, the tables that a complete checkpoint covers.
func (v *Verifier) saveTableNames(ctx context.Context, checkpoint digest.Checkpoint) error {
	names, err := v.service.ledger.GetTableNames(checkpoint.SchemaDigest)
	if err != nil || names != nil || !checkpoint.IsComplete {
		return err
	}
	digests, err := v.service.readTableDigests(ctx, EvidenceRequest{Position: checkpoint.Position})
	if err != nil {
		return err
	}
	names = []string{}
	for name := range digests {
		names = append(names, name)
	}
	return v.service.ledger.SaveTableNames(checkpoint.SchemaDigest, names)
}

// startCutoverEvidence stores in the coordinator the evidence of the cutover that began the epoch. The
// record of the final checkpoint comes from the previous verifier's history, or from a new comparison.
func (v *Verifier) startCutoverEvidence(start topology.EpochStart) {
	request := EvidenceRequest{Position: start.FinalPositions[v.env.Node.Shard]}
	endRetention := v.RetainCheckpoints()
	var digests map[string]report.Copy
	v.startFiniteTask("save the cutover evidence", func(ctx context.Context) (err error) {
		if _, err = v.service.hasher.ListCheckpoints(ctx, request.Position-1, 1); err == nil && digests == nil {
			digests, err = v.service.readTableDigests(ctx, request)
		}
		if err != nil && !errors.Is(err, digestindex.ErrCheckpointUnavailable) {
			return err
		}
		endRetention()
		record, err := v.waitForRecord(ctx, request.Position, start.SkippedSites...)
		if err != nil {
			return err
		}
		record.Epoch, record.PrimarySite = start.Epoch-1, start.PreviousSite
		shard, err := v.newReportShard(ctx, record)
		if err != nil {
			return err
		}
		if shard.Verdict == verdict.Match {
			shard.Tables = report.NewTables([]string{start.Site}, map[string]map[string]report.Copy{
				start.Site: digests,
			})
		}
		return report.SaveCutoverShard(ctx, v.env.Topology, start.Epoch, shard)
	})
}
