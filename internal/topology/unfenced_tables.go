package topology

import "slices"

// UnfencedCopy names the tables of one copy whose fence is pending. A promotion needs them when that copy is lost.
type UnfencedCopy struct {
	Site   string   `json:"site"`
	Shard  string   `json:"shard"`
	Tables []string `json:"tables"`
}

// GetUnfencedTables returns the tables that the copy of shard at site last reported as unfenced.
func (s State) GetUnfencedTables(site, shard string) []string {
	for _, entry := range s.UnfencedCopies {
		if entry.Site == site && entry.Shard == shard {
			return entry.Tables
		}
	}
	return nil
}

// SetUnfencedTables replaces the result of GetUnfencedTables.
func (s *State) SetUnfencedTables(site, shard string, tables []string) {
	s.UnfencedCopies = slices.DeleteFunc(slices.Clone(s.UnfencedCopies), func(entry UnfencedCopy) bool {
		return entry.Site == site && entry.Shard == shard
	})
	if len(tables) > 0 {
		s.UnfencedCopies = append(s.UnfencedCopies, UnfencedCopy{Site: site, Shard: shard, Tables: tables})
	}
}
