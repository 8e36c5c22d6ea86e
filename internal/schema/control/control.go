// Package control owns the tables through which lagproof's components communicate
// inside each copy: lagproof.marker, lagproof.position and lagproof.log_anchor.
package control

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	_ "embed"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/migrations"
)

// Names of the objects in each copy. The publication includes both control tables.
const (
	SchemaName      = catalog.ControlSchemaName
	PublicationName = "lagproof"
	// PublicationPattern matches every publication that capture reads.
	PublicationPattern = catalog.PublicationPattern
)

// MissingPublicationsSQL returns an array of the additional publications that the copy lacks. It returns NULL without the
// first publication, as before an installation or after an uninstallation.
const MissingPublicationsSQL = `SELECT array_agg(name ORDER BY suffix) FROM generate_series(1, 15) AS suffix, concat('lagproof_', suffix) AS name
	WHERE EXISTS (SELECT FROM pg_publication WHERE pubname = '` + PublicationName + `')
		AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = name)`

// formatVersion is the value of lagproof.format.version that this release reads and writes. Only a migration
// with which an earlier release cannot work raises it.
const formatVersion = 1

// The control tables. Capture turns an insert into MarkerTable into a change.Marker and drops its delete.
var (
	MarkerTable   = change.TableName{Schema: SchemaName, Table: "marker"}
	PositionTable = change.TableName{Schema: SchemaName, Table: "position"}
)

//go:embed install.sql
var installSQL string

// GetInstallSQL returns the idempotent script that Install runs.
func GetInstallSQL(initialState State) string {
	return migrations.BuildSQL() + installSQL + "INSERT INTO lagproof.position (state) VALUES (" +
		postgres.QuoteLiteral(string(initialState)) + ") ON CONFLICT DO NOTHING;\n"
}

// Install applies the migrations of schema lagproof. initialState is StatePrimary or StateCopying.
func Install(ctx context.Context, querier postgres.Querier, initialState State) error {
	if _, err := querier.Exec(ctx, GetInstallSQL(initialState)); err != nil {
		return fmt.Errorf("create control tables: %w", err)
	}
	return nil
}

// NewMarker returns a marker with a new token. payload is JSON or nil.
func NewMarker(kind change.MarkerKind, payload []byte) change.Marker {
	return change.Marker{Kind: kind, Token: rand.Text(), Payload: payload}
}

// EmitMarker writes marker to the WAL of the querier's server, in its current transaction if it has one.
func EmitMarker(ctx context.Context, querier postgres.Querier, marker change.Marker) error {
	_, err := querier.Exec(ctx, "SELECT lagproof.emit_marker($1, $2, $3)", marker.Token, string(marker.Kind),
		string(marker.Payload))
	if err != nil {
		return fmt.Errorf("emit %s marker: %w", marker.Kind, err)
	}
	return nil
}

// SlotPurpose identifies the reader of a replication slot.
type SlotPurpose string

// Slot purposes.
const (
	SlotLog    SlotPurpose = "log"
	SlotHasher SlotPurpose = "hash"
)

// SlotPrefix starts the name of every slot that lagproof creates.
const SlotPrefix = "lagproof_"

// GetSlotName returns a slot name that is valid and unique even if several copies or migrations share a server.
func GetSlotName(purpose SlotPurpose, copyIdentity postgres.Identity) string {
	digest := sha256.Sum256([]byte(copyIdentity))
	return fmt.Sprintf("%s%s_%x", SlotPrefix, purpose, digest[:6])
}
