package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// An unreadable page that holds only dead row versions causes no mismatch, so no pass writes its table. It still
// fails sequential scans and blocks a cutover.

// dropDeadPagesEndpoint takes a table's name, or "" for every table.
const dropDeadPagesEndpoint rpc.Endpoint[string, deadPagesResponse] = "/repair/drop-dead-pages"

type deadPagesResponse struct {
	Remaining []RowGroup `json:"remaining,omitempty"`
}

// dropDeadPages rewrites the primary only if request names a donor, like every other repair of it. It returns the
// tables that keep such a page. A copy that cannot be checked keeps its blocker in the status.
func (s *Service) dropDeadPages(ctx context.Context, verifier *verify.Verifier, request Request) (remaining []RowGroup) {
	for _, site := range append(verifier.GetReplicaSites(), s.env.Node.Site) {
		if request.IsDryRun || site != cmp.Or(request.Site, site) || site == cmp.Or(request.DonorSite, s.env.Node.Site) {
			continue
		}
		agent, _ := s.env.Config.FindAgent(s.env.Node.Shard, site)
		response, err := dropDeadPagesEndpoint.Call(ctx, s.env.Client, agent, request.Table)
		remaining = append(remaining, response.Remaining...)
		if err != nil {
			s.env.Logger.Warn("cannot check a copy for unreadable pages to drop", "site", site, "error", err.Error())
		}
	}
	return remaining
}

// handleDropDeadPages rewrites each selected table whose last pass met an unreadable page, but read every known row.
func (s *Service) handleDropDeadPages(ctx context.Context, selectedName string) (response deadPagesResponse, _ error) {
	// A copy has no index during its initial copy.
	indexCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	index, err := s.hasher.WaitForIndex(indexCtx)
	if err != nil {
		return response, fmt.Errorf("wait for the digest index: %w", err)
	}
	tables, _ := index.GetTables()
	for _, table := range tables {
		name := table.Catalog.Name
		hasEveryRow := table.IsBuilt && !table.Gap.IsOpen() && table.Pass.Stage == digestindex.StageEnded &&
			table.DamagedCount == 0
		if !hasEveryRow || table.Pass.UnreadablePageCount == 0 || name.String() != cmp.Or(selectedName, name.String()) {
			continue
		}
		err := s.storage.rebuildIndexes(ctx, name)
		if err == nil {
			err = s.storage.finishTable(ctx, name)
		}
		if err == nil && s.storage.getState(name).hasUnreadablePages {
			err = errors.New("run 'SET zero_damaged_pages = on' and 'VACUUM FULL' as a superuser")
		}
		if err != nil {
			response.Remaining = append(response.Remaining, RowGroup{
				Site: s.env.Node.Site, Table: name.String(),
				Blocker: "an unreadable page without live rows remains: " + postgres.RedactError(err).Error(),
			})
		}
	}
	return response, nil
}
