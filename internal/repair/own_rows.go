package repair

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// A replica that runs a statement with a volatile default on its own rows can give each of them a key that no other
// copy has. Another such replica then lacks that key like the primary, although it has the row too.

// replicaTable is one table of the replica at site.
type replicaTable struct {
	site string
	name change.TableName
}

// getOwnerSite returns the replica that alone has had row since a digest index was rebuilt, or "".
func getOwnerSite(row ledger.DivergedRow) string {
	for site, difference := range row.Differences {
		if len(row.Differences) == 1 && isAbsentOnPrimary(difference) && !difference.IsCausedByReplica() {
			return site
		}
	}
	return ""
}

// findOwnRows extends policy.hasOwnRows to the replicas that could confirm the absence of one of rows.
func (p *pass) findOwnRows(rows []ledger.DivergedRow) error {
	for _, row := range rows {
		ownerSite := getOwnerSite(row)
		if ownerSite == "" {
			continue
		}
		var sites []string
		for site, state := range p.policy.replicas {
			_, isKnown := p.policy.hasOwnRows[replicaTable{site, row.Table}]
			if !isKnown && site != ownerSite && state.HasCompared(row.Table, row.Differences[ownerSite].FirstPosition) {
				sites, p.policy.hasOwnRows[replicaTable{site, row.Table}] = append(sites, site), false
			}
		}
		if len(sites) == 0 {
			continue
		}
		err := p.scanDivergedRows(row.Table, func(others []ledger.DivergedRow) error {
			for _, other := range others {
				if site := getOwnerSite(other); slices.Contains(sites, site) {
					p.policy.hasOwnRows[replicaTable{site, row.Table}] = true
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mayDiffer reports whether the replica at site differs from the primary at row, or may have it under another key.
func (p policy) mayDiffer(row ledger.DivergedRow, site string) bool {
	_, differs := row.Differences[site]
	return differs || p.hasOwnRows[replicaTable{site, row.Table}] && getOwnerSite(row) != ""
}

// mayAllDiffer reports whether mayDiffer holds for every replica.
func (p policy) mayAllDiffer(row ledger.DivergedRow) bool {
	for site := range p.replicas {
		if !p.mayDiffer(row, site) {
			return len(row.Differences) >= len(p.replicas)
		}
	}
	return true
}
