// Package report defines the signed evidence of a checkpoint or cutover, and checks it without a cluster.
package report

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

const formatVersion = 1

// Report is the signed content of a Document.
type Report struct {
	Version   int       `json:"version"`
	CreatedAt time.Time `json:"created_at"`
	// LagproofVersion is that of the command that signed the report.
	LagproofVersion string `json:"lagproof_version,omitempty"`
	// Verdict applies to Scope in every shard of Shards.
	Verdict verdict.Verdict `json:"verdict"`
	Scope   Scope           `json:"scope"`
	// Cutover is set if the shards describe the final checkpoints of a cutover.
	Cutover *Cutover `json:"cutover,omitempty"`
	// Excluded names the objects that are neither migrated nor verified.
	Excluded []string `json:"excluded"`
	Context
	Shards []Shard `json:"shards"`
}

// Scope says what a report covers. An empty field does not restrict it.
type Scope struct {
	Shard string `json:"shard,omitempty"`
	Table string `json:"table,omitempty"`
	Range string `json:"range,omitempty"`
}

// Cutover identifies a committed cutover by the epoch that it began.
type Cutover struct {
	Epoch      uint64 `json:"epoch"`
	SourceSite string `json:"source_site"`
	TargetSite string `json:"target_site"`
}

// Shard is the evidence of one checkpoint.
type Shard struct {
	Name        string          `json:"name"`
	Epoch       uint64          `json:"epoch"`
	PrimarySite string          `json:"primary_site"`
	Position    change.Position `json:"position"`
	SealedAt    time.Time       `json:"sealed_at"`
	Verdict     verdict.Verdict `json:"verdict"`
	Reason      string          `json:"reason,omitempty"`
	Copies      []Copy          `json:"copies"`
	Tables      []Table         `json:"tables,omitempty"`
	// Excluded is the agent's schema.exclude.
	Excluded []string `json:"excluded,omitempty"`
}

// Table is the evidence of one table, or of the range of the Scope.
type Table struct {
	Name    string          `json:"name"`
	Verdict verdict.Verdict `json:"verdict"`
	// Copies is empty for a past checkpoint, where the verdict follows from that of the shard or from MismatchCount.
	Copies        []Copy `json:"copies,omitempty"`
	MismatchCount int64  `json:"mismatch_count,omitempty"`
}

// Copy holds the digests of one site, for a shard or for a table.
type Copy struct {
	Site         string `json:"site"`
	Root         string `json:"root,omitempty"`
	RowCount     int64  `json:"row_count"`
	SchemaDigest string `json:"schema_digest,omitempty"`
	// ScrubbedAt is the oldest time at which the rows were last read from storage.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
	// ScrubAgeSeconds is the time from ScrubbedAt to the checkpoint. It is nil if the rows have not been read since a
	// failover.
	ScrubAgeSeconds *int64 `json:"scrub_age_seconds"`
	// ScrubProves is "load" if a table was last read directly after its initial copy, probably from a cache, and otherwise
	// "storage". It is empty without ScrubbedAt.
	ScrubProves string `json:"scrub_proves,omitempty"`
	// PendingReason says why the copy has no digests.
	PendingReason string `json:"pending_reason,omitempty"`
}

// NewCopy returns the digests of summary.
func NewCopy(site string, summary digest.TableSummary) Copy {
	if summary.PendingReason != "" {
		return Copy{Site: site, PendingReason: summary.PendingReason}
	}
	var scrubProves string
	if summary.ProvesOnlyLoad && !summary.ScrubbedAt.IsZero() {
		scrubProves = "load"
	} else if !summary.ScrubbedAt.IsZero() {
		scrubProves = "storage"
	}
	return Copy{
		ScrubProves: scrubProves, Site: site, Root: summary.Root.String(), RowCount: summary.Root.Count,
		SchemaDigest: summary.SchemaDigest.String(), ScrubbedAt: summary.ScrubbedAt.UTC(),
	}
}

// NewShard returns the evidence of record, without tables.
func NewShard(name string, record verdict.Record, excluded []string) Shard {
	decision := record.Decide()
	shard := Shard{
		Name: name, Epoch: record.Epoch, PrimarySite: record.PrimarySite, Position: record.Position, Excluded: excluded,
		SealedAt: record.Checkpoints[record.PrimarySite].SealedAt.UTC(), Verdict: decision.Verdict,
		Reason: decision.Reason,
	}
	for _, site := range record.Sites {
		checkpoint := record.Checkpoints[site]
		shard.Copies = append(shard.Copies, NewCopy(site, digest.TableSummary{
			Root: checkpoint.Root, SchemaDigest: checkpoint.SchemaDigest, ScrubbedAt: checkpoint.ScrubbedAt,
			PendingReason: record.GetPendingReason(site), ProvesOnlyLoad: checkpoint.ProvesOnlyLoad,
		}))
	}
	return shard
}

// NewTables compares the tables of sites. digestsBySite maps each comparable site to its digests by table name.
func NewTables(sites []string, digestsBySite map[string]map[string]Copy) []Table {
	allDigests := map[string]Copy{}
	for _, digests := range digestsBySite {
		maps.Copy(allDigests, digests)
	}
	var tables []Table
	for _, name := range slices.Sorted(maps.Keys(allDigests)) {
		table := Table{Name: name}
		for _, site := range sites {
			digests, isComparable := digestsBySite[site]
			tableCopy := digests[name]
			tableCopy.Site = site
			if !isComparable {
				tableCopy.PendingReason = "the copy was not compared"
			}
			table.Copies = append(table.Copies, tableCopy)
		}
		table.Verdict = compareCopies(table.Copies)
		tables = append(tables, table)
	}
	return tables
}

// New returns the report of shards.
func New(scope Scope, shards []Shard) Report {
	excluded := []string{}
	for _, shard := range shards {
		excluded = append(excluded, shard.Excluded...)
		setScrubAges(shard.Copies, shard.SealedAt)
		for _, table := range shard.Tables {
			setScrubAges(table.Copies, shard.SealedAt)
		}
	}
	slices.Sort(excluded)
	report := Report{
		Version: formatVersion, CreatedAt: time.Now().UTC(), Scope: scope, Excluded: slices.Compact(excluded),
		Shards: shards,
	}
	report.Verdict = report.combineVerdicts()
	return report
}

func setScrubAges(copies []Copy, sealedAt time.Time) {
	for index := range copies {
		if scrubbedAt := copies[index].ScrubbedAt; !scrubbedAt.IsZero() {
			copies[index].ScrubAgeSeconds = new(max(0, int64(sealedAt.Sub(scrubbedAt).Seconds())))
		}
	}
}

func (r Report) combineVerdicts() verdict.Verdict {
	if len(r.Shards) == 0 {
		return verdict.Pending
	}
	combined := verdict.Match
	for _, shard := range r.Shards {
		if r.Scope.Table == "" || len(shard.Tables) == 0 {
			combined = verdict.Combine(combined, shard.Verdict)
		}
		for _, table := range shard.Tables {
			combined = verdict.Combine(combined, table.Verdict)
		}
	}
	return combined
}

func compareCopies(copies []Copy) verdict.Verdict {
	distinct, comparableCount := map[Copy]bool{}, 0
	for _, compared := range copies {
		if compared.PendingReason == "" {
			distinct[Copy{Root: compared.Root, RowCount: compared.RowCount, SchemaDigest: compared.SchemaDigest}] = true
			comparableCount++
		}
	}
	switch {
	case len(distinct) > 1:
		return verdict.Mismatch
	case len(distinct) == 1 && comparableCount == len(copies):
		return verdict.Match
	default:
		return verdict.Pending
	}
}

// checkVerdicts derives every verdict again from the digests.
func (r Report) checkVerdicts() error {
	for _, shard := range r.Shards {
		expected := compareCopies(shard.Copies)
		// A table may list one copy, as in a cutover's evidence, because the match of its shard covers the others.
		if verdict.IsUndecidable(len(shard.Copies)) {
			expected = verdict.Pending
		}
		if shard.Verdict != expected {
			return fmt.Errorf("shard %s has verdict %s, but its digests give %s", shard.Name, shard.Verdict, expected)
		}
		for _, table := range shard.Tables {
			expected := compareCopies(table.Copies)
			if table.MismatchCount > 0 {
				expected = verdict.Mismatch
			} else if len(table.Copies) == 0 && shard.Verdict == verdict.Match {
				expected = verdict.Match
			}
			if table.Verdict != expected {
				return fmt.Errorf("table %s of shard %s has verdict %s, but its evidence gives %s",
					table.Name, shard.Name, table.Verdict, expected)
			}
		}
	}
	if expected := r.combineVerdicts(); r.Verdict != expected {
		return fmt.Errorf("the report has verdict %s, but its shards give %s", r.Verdict, expected)
	}
	return nil
}
