package observable

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sql/unmasked_settings.sql
var unmaskedSettingsSQL string

// Setting is the value that a session has unless its role or the client sets another.
type Setting struct {
	// Value is the output of SHOW, or its digest if IsCustom.
	Value string `json:"value"`
	// IsCustom marks a parameter that PostgreSQL does not define. It may hold a secret.
	IsCustom bool `json:"is_custom,omitempty"`
	// IsDefault is true if nothing has changed the built-in value.
	IsDefault bool `json:"is_default,omitempty"`
	// IsOfDatabase is true if ALTER DATABASE or ALTER ROLE ALL has set it, so that it moves with the schema.
	IsOfDatabase bool `json:"is_of_database,omitempty"`
	// IsMasked is true if Value is unknown, because lagproof's role overrides it and cannot read pg_file_settings.
	IsMasked bool `json:"is_masked,omitempty"`
}

// unlistedSettingsName stands for the custom settings of a server whose configuration files lagproof's role cannot
// read. It is not a valid name of a custom setting, which has a dot.
const unlistedSettingsName = "custom"

// Every setting is compared unless it is known to affect only speed, capacity or administration. So is
// one that a later version or an extension adds.
var (
	operationalCategories = []string{
		"Autovacuum", "Client Connection Defaults / Shared Library Preloading", "Connections and Authentication",
		"Developer Options", "File Locations", "Lock Management", "Preset Options", "Process Title", "Query Tuning",
		"Replication", "Reporting and Logging", "Resource Usage", "Statistics", "Vacuuming", "Write-Ahead Log",
	}
	operationalNames = []string{
		"allow_alter_system", "data_sync_retry", "default_tablespace",
		"default_toast_compression", "dynamic_library_path",
		"extension_control_path", "gin_pending_list_limit", "recovery_init_sync_method", "restart_after_crash",
		"synchronize_seqscans", "temp_tablespaces",
		// Profile.Locale and the check of the encodings cover these, which are preset options from version 14 on.
		"lc_collate", "lc_ctype", "server_encoding",
		// These describe the session itself.
		"client_encoding", "transaction_deferrable", "transaction_isolation", "transaction_read_only",
	}
	// limitNames are in operational categories, but a lower value makes statements fail.
	limitNames = []string{
		"max_function_args", "max_identifier_length", "max_index_keys", "max_locks_per_transaction",
		"max_prepared_transactions", "track_commit_timestamp",
	}
)

func isObservable(name, category, settingContext string) bool {
	switch {
	case slices.Contains(limitNames, name):
		return true
	case category == "Customized Options":
		return settingContext == "user"
	default:
		return !strings.HasPrefix(name, "vacuum_") && !slices.Contains(operationalNames, name) &&
			!slices.ContainsFunc(operationalCategories, func(prefix string) bool {
				return strings.HasPrefix(category, prefix)
			})
	}
}

// newSessionPool returns a pool without lagproof's pinned settings. The owner of the database controls the search_path
// of its session, so that session may run only sessionSettingsSQL, which has no operator and no unqualified function.
func newSessionPool(database postgres.Database) (*pgxpool.Pool, error) {
	config, err := postgres.ParsePoolConfig(database, "settings")
	if err != nil {
		return nil, err
	}
	config.MaxConns, config.MaxConnIdleTime = 1, time.Minute
	config.ConnConfig.RuntimeParams = map[string]string{
		"application_name": config.ConnConfig.RuntimeParams["application_name"],
	}
	config.ConnConfig.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		isStandby, err := dialect.IsStandby(ctx, connection)
		if isStandby {
			return errors.New("the server is a standby")
		}
		return err
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

const sessionSettingsSQL = "SELECT name, pg_catalog.current_setting(name), category, context, source " +
	"FROM pg_catalog.pg_settings"

func (r *Reader) readSettings(ctx context.Context) (map[string]Setting, error) {
	r.settingsMutex.Lock()
	defer r.settingsMutex.Unlock()
	var storedSettings string
	var canReadFiles, isMadeReadOnly bool
	err := r.querier.QueryRow(ctx, `
		SELECT concat(pg_postmaster_start_time(), (SELECT sum(hashtextextended(stored::text, 0)) FROM pg_db_role_setting AS stored)),
			has_table_privilege('pg_file_settings', 'SELECT') AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE'),
			EXISTS (SELECT FROM pg_db_role_setting JOIN pg_database ON oid = setdatabase, pg_options_to_table(setconfig)
				WHERE datname = current_database() AND `+catalog.OwnSettingCondition+`)`,
	).Scan(&storedSettings, &canReadFiles, &isMadeReadOnly)
	if err != nil {
		return nil, err
	}
	// A session follows the configuration files, but reads the settings of its database and role only once.
	if storedSettings != r.storedSettings {
		r.sessionPool.Reset()
		r.storedSettings = storedSettings
	}
	settings := map[string]Setting{}
	var definedNames, maskedNames []string
	var name, value, category, settingContext, source string
	rows, _ := r.sessionPool.Query(ctx, sessionSettingsSQL)
	_, err = pgx.ForEachRow(rows, []any{&name, &value, &category, &settingContext, &source}, func() error {
		definedNames = append(definedNames, strings.ToLower(name))
		if !isObservable(name, category, settingContext) {
			return nil
		}
		if name == "default_transaction_read_only" && isMadeReadOnly && !canReadFiles {
			// It is compared during the attempt, once lagproof has reset it.
			settings[name] = Setting{Value: "off", IsDefault: true}
		} else if source == "user" || source == "database user" {
			settings[name], maskedNames = Setting{IsMasked: true}, append(maskedNames, name)
		} else {
			settings[name] = Setting{
				Value: strings.ToValidUTF8(value, "?"), IsDefault: source == "default",
				IsOfDatabase: source == "database" || source == "global",
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !canReadFiles {
		settings[unlistedSettingsName] = Setting{IsCustom: true, IsMasked: true}
		return settings, nil
	}
	return settings, errors.Join(r.unmaskSettings(ctx, settings, maskedNames),
		r.addCustomSettings(ctx, settings, definedNames))
}

func (r *Reader) unmaskSettings(ctx context.Context, settings map[string]Setting, maskedNames []string) error {
	if len(maskedNames) == 0 {
		return nil
	}
	var name, value string
	rows, _ := r.querier.Query(ctx, catalog.ExpandSQL(unmaskedSettingsSQL), dialect.Adapter, maskedNames)
	_, err := pgx.ForEachRow(rows, []any{&name, &value}, func() error {
		settings[name] = Setting{Value: strings.ToValidUTF8(value, "?")}
		return nil
	})
	return err
}

// addCustomSettings adds the parameters of the application and of libraries that are not loaded, which pg_settings
// omits.
func (r *Reader) addCustomSettings(ctx context.Context, settings map[string]Setting, definedNames []string) error {
	var name, value string
	rows, _ := r.querier.Query(
		ctx, "SELECT lower(name), setting FROM pg_file_settings WHERE strpos(name, '.') > 0 ORDER BY seqno",
	)
	_, err := pgx.ForEachRow(rows, []any{&name, &value}, func() error {
		if !slices.Contains(definedNames, name) {
			settings[name] = Setting{Value: fmt.Sprintf("%x", sha256.Sum256([]byte(value))), IsCustom: true}
		}
		return nil
	})
	return err
}
