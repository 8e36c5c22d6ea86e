package scrub

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// StandbyStatus describes a physical standby that the copy's connection string lists.
type StandbyStatus struct {
	Address string `json:"address"`
	// ComparedAt is the start of the oldest comparison of a table. It is zero until each has had one.
	ComparedAt time.Time       `json:"compared_at,omitzero"`
	Damage     []StandbyDamage `json:"damage,omitempty"`
	// DamagedIndexes are qualified and quoted for SQL.
	DamagedIndexes []string `json:"damaged_indexes,omitempty"`
	// UncheckedIndexes has the B-trees for which the last check had no result. Only a Progress lists them.
	UncheckedIndexes []IndexFinding `json:"unchecked_indexes,omitempty"`
	// Error says why the standby is not being read.
	Error string `json:"error,omitempty"`
}

// StandbyDamage is a table that a standby stores differently from its intact leader.
type StandbyDamage struct {
	// Table is quoted for SQL.
	Table string `json:"table"`
	// RowCount includes the rows of the pages that were read together with an unreadable one.
	RowCount int64 `json:"row_count"`
}

// DescribeDamage returns one sentence, with its remedy, for each damaged table or index.
func (s StandbyStatus) DescribeDamage() (sentences []string) {
	for _, condition := range s.listDamage() {
		sentences = append(sentences, condition.Message+"; "+condition.Remedy)
	}
	return sentences
}

func (s StandbyStatus) listDamage() (conditions []readiness.Condition) {
	for _, damage := range s.Damage {
		rows := english.Plural(int(damage.RowCount), "damaged row", "")
		message := fmt.Sprintf("standby %s has %s in table %s", s.Address, rows, damage.Table)
		conditions = append(conditions, s.newCondition(message, "VACUUM FULL "+damage.Table))
	}
	for _, name := range s.DamagedIndexes {
		message := fmt.Sprintf("standby %s has the damaged index %s", s.Address, name)
		conditions = append(conditions, s.newCondition(message, "REINDEX INDEX CONCURRENTLY "+name))
	}
	return conditions
}

func (s StandbyStatus) newCondition(message, remedySQL string) readiness.Condition {
	return readiness.Condition{
		Kind: readiness.KindStandby, IsTargetOnly: true, Name: readiness.FormatName(readiness.KindStandby, s.Address),
		Message: message,
		Remedy: "do not fail over to it: create it again with pg_basebackup, or run " + remedySQL +
			" on the server that it follows, and then run lagproof scrub",
	}
}

// getStatus returns false for a host that is not known to be a standby.
func (s *standbyScrubber) getStatus() (StandbyStatus, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := StandbyStatus{Address: s.address}
	for position, oid := range slices.Sorted(maps.Keys(s.tables)) {
		record := s.tables[oid]
		if position == 0 || record.ComparedAt.Before(status.ComparedAt) {
			status.ComparedAt = record.ComparedAt
		}
		status.DamagedIndexes = append(status.DamagedIndexes, record.DamagedIndexes...)
		if record.DamagedRowCount > 0 {
			status.Damage = append(status.Damage, StandbyDamage{Table: record.Name, RowCount: record.DamagedRowCount})
		}
	}
	if s.isBehind {
		status.Error = errStandbyLags.Error()
	} else if s.err != nil {
		status.Error = s.err.Error()
	}
	return status, !errors.Is(s.err, postgres.ErrNotStandby)
}

// listUncheckedIndexes returns those of the checks since startTime.
func (s *standbyScrubber) listUncheckedIndexes(startTime time.Time) (findings []IndexFinding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, oid := range slices.Sorted(maps.Keys(s.tables)) {
		if record := s.tables[oid]; !record.IndexesCheckedAt.Before(startTime) {
			findings = append(findings, record.uncheckedIndexes...)
		}
	}
	return findings
}

// listConditions returns why a failover to this host could give wrong results after a cutover to the copy.
func (s *standbyScrubber) listConditions(repairedTables []digestindex.Table) (conditions []readiness.Condition) {
	status, isStandby := s.getStatus()
	if !isStandby {
		return nil
	}
	conditions = status.listDamage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, table := range repairedTables {
		if status.Error == "" && s.tables[table.Catalog.OID].precedesRepair(table) {
			const format = "the scrub has not read table %s on standby %s since its repair"
			conditions = append(conditions, readiness.Condition{
				Kind: readiness.KindScrub, IsTargetOnly: true, Remedy: "wait for the scrub",
				Message: fmt.Sprintf(format, table.Catalog.Name, s.address),
			})
		}
	}
	return conditions
}

// hasAnswered reports whether each of tables was compared since the start of polled, or the host cannot be read.
func (s *standbyScrubber) hasAnswered(polled *request, tables []digestindex.Table) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return !s.attemptTime.Before(polled.startTime)
	}
	return s.isBehind || !slices.ContainsFunc(tables, func(table digestindex.Table) bool {
		return !polled.excludesTable(table) && s.tables[table.Catalog.OID].ComparedAt.Before(polled.startTime)
	})
}
