// Package observable compares what an application can observe of a copy besides its tables and schema:
// settings, collations, transaction IDs, replication slots and materialized views.
package observable

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/consumer"
)

var (
	//go:embed sql/collations.sql
	collationsSQL string
	//go:embed sql/columns_by_type.sql
	columnsByTypeSQL string
)

var (
	transactionIDTypes     = []string{"xid", "xid8", "pg_snapshot", "txid_snapshot"}
	transactionIDFunctions = []string{
		"txid_current", "txid_current_if_assigned", "txid_current_snapshot",
		"pg_current_xact_id", "pg_current_xact_id_if_assigned", "pg_current_snapshot",
	}
)

// Profile describes one copy.
type Profile struct {
	Server   Server             `json:"server"`
	Settings map[string]Setting `json:"settings"`
	// UncheckedEncoding is the database's encoding if it is ambiguous and an earlier release has copied the rows.
	UncheckedEncoding string `json:"unchecked_encoding,omitempty"`
	// Locale describes the default collation of the database.
	Locale Locale `json:"locale"`
	// Providers are keyed by icu, libc and builtin.
	Providers map[string]CollationProvider `json:"providers"`
	// TransactionIDColumns are the qualified names of the columns that store transaction IDs.
	TransactionIDColumns []string `json:"transaction_id_columns"`
	// XMLColumns are the qualified names of the columns that store xml.
	XMLColumns    []string        `json:"xml_columns"`
	ConsumerSlots []consumer.Slot `json:"consumer_slots"`
	// TakenSlotNames are those that a cutover to this copy cannot give to a consumer's slot.
	TakenSlotNames []string `json:"taken_slot_names,omitempty"`
	// Views are the populated materialized views, by qualified name.
	Views        map[string]View `json:"views"`
	LoginProblem LoginProblem    `json:"login_problem,omitzero"`
	Omissions    []Omission      `json:"omissions,omitempty"`
}

// Server identifies a PostgreSQL server and the database of the copy.
type Server struct {
	Version string `json:"version"`
	// SystemIdentifier is shared by a server and its physical standbys. It is empty if the role may not read it.
	SystemIdentifier string `json:"system_identifier,omitempty"`
	// Address is the server's end of the connection. It is empty for a Unix socket.
	Address          string `json:"address,omitempty"`
	Database         string `json:"database"`
	HasDataChecksums bool   `json:"has_data_checksums,omitempty"`
}

// Locale holds the locale columns of pg_database.
type Locale struct {
	Provider string `json:"provider"`
	Collate  string `json:"collate"`
	CType    string `json:"ctype"`
	// Name and Rules are empty for provider libc.
	Name  string `json:"name"`
	Rules string `json:"rules"`
}

// CollationProvider is a library that defines the order of text.
type CollationProvider struct {
	Version string `json:"version"`
	// IsUsed is true if the database or one of its objects has a versioned collation of the provider.
	IsUsed bool `json:"is_used"`
}

// Querier is satisfied by *pgx.Conn and *pgxpool.Pool.
type Querier interface {
	postgres.Querier
	Begin(ctx context.Context) (pgx.Tx, error)
}

// Reader reads the Profile of one copy. It is safe for concurrent use if its Querier is.
type Reader struct {
	// AppliesHBARules is true if the gateways apply pg_hba.conf. Without it, a Profile has no LoginProblem.
	AppliesHBARules bool

	querier    Querier
	exclusions []string

	// settingsMutex guards sessionPool's connection and storedSettings.
	settingsMutex sync.Mutex
	// sessionPool has at most one connection, which has the settings of an application's session.
	sessionPool *pgxpool.Pool
	// storedSettings is the content of pg_db_role_setting when that connection was opened.
	storedSettings string

	viewsMutex sync.Mutex
	knownViews map[string]View
}

// NewReader performs no I/O. querier is a connection or pool of database, and exclusions is schema.exclude.
func NewReader(database postgres.Database, querier Querier, exclusions []string) (*Reader, error) {
	sessionPool, err := newSessionPool(database)
	return &Reader{querier: querier, exclusions: exclusions, sessionPool: sessionPool}, err
}

// Disconnect closes the Reader's own connection, which the next read opens again.
func (r *Reader) Disconnect() { r.sessionPool.Reset() }

// Close releases the Reader.
func (r *Reader) Close() { r.sessionPool.Close() }

// ReadProfile reads the rows of each materialized view that needsDigest selects, once after each of its refreshes.
func (r *Reader) ReadProfile(ctx context.Context, needsDigest func(viewName string) bool) (Profile, error) {
	profile, err := r.readUnversionedParts(ctx)
	if err != nil {
		return Profile{}, err
	}
	if profile.Server, err = r.readServer(ctx); err != nil {
		return Profile{}, fmt.Errorf("identify the server: %w", err)
	}
	if err := r.querier.QueryRow(ctx, collationsSQL, dialect.Adapter).Scan(&profile.Locale, &profile.Providers); err != nil {
		return Profile{}, fmt.Errorf("read the collations: %w", err)
	}
	if profile.UncheckedEncoding, err = r.readUncheckedEncoding(ctx); err != nil {
		return Profile{}, fmt.Errorf("read the encoding: %w", err)
	}
	if profile.TransactionIDColumns, err = r.listColumns(ctx, transactionIDTypes, transactionIDFunctions); err != nil {
		return Profile{}, fmt.Errorf("list the columns that store transaction IDs: %w", err)
	}
	if profile.XMLColumns, err = r.listColumns(ctx, []string{"xml"}, nil); err != nil {
		return Profile{}, fmt.Errorf("list the columns that store xml: %w", err)
	}
	if profile.Omissions, err = ListOmissions(ctx, r.querier, r.exclusions); err != nil {
		return Profile{}, err
	}
	if profile.TakenSlotNames, err = consumer.ListTakenNames(ctx, r.querier); err != nil {
		return Profile{}, err
	}
	if r.AppliesHBARules {
		if profile.LoginProblem, err = readLoginProblem(ctx, r.querier); err != nil {
			return Profile{}, err
		}
	}
	r.addViewDigests(ctx, profile.Views, needsDigest)
	return profile, nil
}

// ReadVersion returns a value that changes with each part of the Profile that catalog.StateVersion does not cover.
func (r *Reader) ReadVersion(ctx context.Context) (string, error) {
	profile, err := r.readUnversionedParts(ctx)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, profile))), err
}

func (r *Reader) readUnversionedParts(ctx context.Context) (profile Profile, err error) {
	if profile.Settings, err = r.readSettings(ctx); err != nil {
		return Profile{}, fmt.Errorf("read the settings: %w", err)
	}
	if profile.ConsumerSlots, err = consumer.ListSlots(ctx, r.querier); err != nil {
		return Profile{}, err
	}
	if profile.Views, err = r.listViews(ctx); err != nil {
		return Profile{}, fmt.Errorf("list the materialized views: %w", err)
	}
	return profile, nil
}

func (r *Reader) readServer(ctx context.Context) (server Server, err error) {
	err = r.querier.QueryRow(ctx, `
		SELECT current_setting('server_version'), concat_ws(':', host(inet_server_addr()), inet_server_port()), current_database(),
			current_setting('data_checksums') = 'on'`,
	).Scan(&server.Version, &server.Address, &server.Database, &server.HasDataChecksums)
	if err == nil {
		err = r.querier.QueryRow(
			ctx, "SELECT system_identifier::text FROM pg_control_system()",
		).Scan(&server.SystemIdentifier)
	}
	if postgres.GetSQLState(err) == pgerrcode.InsufficientPrivilege {
		return server, nil
	}
	return server, err
}

func (r *Reader) listColumns(
	ctx context.Context, typeNames, defaultFunctionNames []string,
) (names []string, err error) {
	exclusions, err := catalog.LoadExclusions(ctx, r.querier, r.exclusions)
	if err != nil {
		return nil, err
	}
	rows, _ := r.querier.Query(ctx, catalog.ExpandSQL(columnsByTypeSQL), typeNames, defaultFunctionNames)
	var table change.TableName
	var column string
	_, err = pgx.ForEachRow(rows, []any{&table.Schema, &table.Table, &column}, func() error {
		if !catalog.IsExcluded(exclusions, table) {
			names = append(names, strings.ToValidUTF8(table.String()+"."+column, "?"))
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

func (r *Reader) readUncheckedEncoding(ctx context.Context) (encoding string, err error) {
	var isInstalled bool
	err = r.querier.QueryRow(ctx, "SELECT to_regclass('lagproof.enabled_option') IS NOT NULL").Scan(&isInstalled)
	if err == nil && isInstalled {
		err = r.querier.QueryRow(ctx, `SELECT coalesce(min(getdatabaseencoding()::text), '')
			FROM lagproof.enabled_option WHERE name = 'unchecked_encoding'`).Scan(&encoding)
	}
	return encoding, err
}
