// Package digest defines the summaries of a copy that agents exchange and compare.
package digest

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// Checkpoint summarizes a copy at one log position.
type Checkpoint struct {
	Position change.Position `json:"position"`
	// DigestVersion is the version.Digest of the agent that sealed the checkpoint.
	DigestVersion int `json:"digest_version,omitempty"`
	// Root is the sum of the roots of all tables, and SchemaDigest covers their names and definitions.
	// Both are meaningful only if IsComplete.
	Root         hashtree.Sum   `json:"root"`
	SchemaDigest rowhash.Digest `json:"schema_digest"`
	IsComplete   bool           `json:"is_complete"`
	// LineageDigest covers the lineages of the tables, and is empty if all are new. Roots are comparable if it is
	// equal.
	LineageDigest string `json:"lineage_digest,omitempty"`
	// PendingReason says why IsComplete is false.
	PendingReason string `json:"pending_reason,omitempty"`
	// IsPendingBriefly is true if IsComplete is false only until the index has followed recent DDL or read a few rows.
	IsPendingBriefly bool `json:"is_pending_briefly,omitempty"`
	// IsCatalogStale is true if the set of tables is uncertain, so that no table can be compared.
	IsCatalogStale bool `json:"is_catalog_stale"`
	// IsConsistent is false during a resync.
	IsConsistent bool `json:"is_consistent"`
	// IsFinal is true if the primary sealed the checkpoint at the final marker of a cutover attempt.
	IsFinal  bool      `json:"is_final"`
	SealedAt time.Time `json:"sealed_at"`
	// ScrubbedAt is the oldest TableSummary.ScrubbedAt.
	ScrubbedAt time.Time `json:"scrubbed_at"`
	// ProvesOnlyLoad is true if it is for any table.
	ProvesOnlyLoad bool `json:"proves_only_load,omitempty"`
}

// GetDigestVersion returns DigestVersion, which release 084bbd8 did not store.
func (c Checkpoint) GetDigestVersion() int { return max(c.DigestVersion, 1) }

// TableSummary describes one table at a checkpoint.
type TableSummary struct {
	Name change.TableName `json:"name"`
	// IndexID is local to the copy. It changes whenever the table is indexed again or the index is reopened.
	IndexID uint64 `json:"index_id"`
	// ColumnNames is in the order of a row's column digests.
	ColumnNames []string `json:"column_names"`
	// KeyColumns is empty for a keyless table.
	KeyColumns   []string       `json:"key_columns"`
	Root         hashtree.Sum   `json:"root"`
	SchemaDigest rowhash.Digest `json:"schema_digest"`
	// LineageDigest is equal on two copies if their digests of the table are comparable.
	LineageDigest rowhash.Digest `json:"lineage_digest,omitzero"`
	// PendingReason is not empty if the table cannot be compared. It may then not have existed at the checkpoint.
	PendingReason string    `json:"pending_reason,omitempty"`
	ScrubbedAt    time.Time `json:"scrubbed_at"`
	// BuildPosition is where the first scrub of the table began, and HasDamage is true if a row may be marked as damaged.
	BuildPosition change.Position `json:"build_position,omitempty"`
	HasDamage     bool            `json:"has_damage,omitempty"`
	// ProvesOnlyLoad is true if the pass of ScrubbedAt followed the table's load, and so may have read a cache.
	ProvesOnlyLoad bool `json:"proves_only_load,omitempty"`
}
