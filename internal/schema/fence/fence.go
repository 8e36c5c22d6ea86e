// Package fence refuses writes that carry the wrong epoch, inside PostgreSQL, so that safety
// depends on no gateway, lease or clock.
//
// A statement trigger on every table compares the session's lagproof.epoch with a sequence, or while
// the fence is open with a constant (shortcut.sql). The row in lagproof.fence determines both, and
// records the copy's part in the latest cutover attempt. The methods of State are the only transitions
// of that row, and perform no I/O.
//
// With the shortcut, a write statement reads two settings and takes no lock, which adds 11 µs to a one-row transaction
// of 86 µs. Reading the sequences adds 38 µs, and the deferred commit check 180 µs (go test -run - -bench
// UpdateTransaction, on three virtual Xeon cores). The trigger reads the sequences:
//
//   - for up to a second after a start of the server or a cutover attempt, and longer if the agent is down;
//   - for writes without an epoch, which it records. At hundreds a second only one session in 256 does that, so status
//     names a direct writer for up to 3 s longer;
//   - if PUBLIC may not use schema lagproof.
//
// PostgreSQL has no trigger for roles, so a gateway checks the fence before each statement that changes a role or a
// membership. If that statement follows a COMMIT or a transaction mode in its query string, the check needs one more
// connection as lagproof's role.
//
// With more than 100 sequences, a close only locks those that are neither CYCLE nor unlogged, on up to 24 connections.
// That costs the source 60 µs each, plus 55 µs for each 1,000 of max_connections. They are narrowed seconds later; if
// the agent or the server stops meanwhile, setval succeeds on them until the agent returns.
package fence

import (
	"context"
	_ "embed"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// TriggerName is the trigger that the SQL function lagproof.fence_table(regclass) creates.
const TriggerName = "lagproof_fence"

// EncodingTriggerName is the trigger that checks each written row, unless the database has a lossless encoding.
const EncodingTriggerName = "lagproof_encoding"

//go:embed encoding.sql
var encodingSQL string

//go:embed install.sql
var installSQL string

//go:embed write_report.sql
var writeReportSQL string

//go:embed guards.sql
var guardsSQL string

// TableGuardsSQL makes the tables of schema lagproof refuse other roles' writes. It follows every other definition.
//
//go:embed table_guards.sql
var TableGuardsSQL string

//go:embed transition.sql
var transitionSQL string

//go:embed consumer_slots.sql
var consumerSlotsSQL string

//go:embed large_objects.sql
var largeObjectsSQL string

//go:embed sequences.sql
var sequencesSQL string

// Options selects the initial state of a fence.
type Options struct {
	// IsPrimary opens the fence at Epoch.
	IsPrimary bool
	// Epoch defaults to 1. A replica ignores it.
	Epoch uint64
}

// BuildInstallSQL returns the idempotent script that creates the fence.
func BuildInstallSQL(options Options) string {
	initialState := State{Mode: ModeReplica}
	if options.IsPrimary {
		initialState = State{Mode: ModeOpen, Epoch: max(options.Epoch, 1)}
	}
	return installSQL + writeReportSQL + guardsSQL + confirmationSQL + leaseSQL + transitionSQL + shortcutSQL + largeObjectsSQL +
		catalog.ExpandSQL(sequencesSQL+sequenceStopperSQL+encodingSQL+consumerSlotsSQL+readOnlySQL) + fmt.Sprintf(`
DO $$ BEGIN
    INSERT INTO lagproof.fence (mode, epoch) VALUES ('%s', %d) ON CONFLICT DO NOTHING;
    IF FOUND THEN
        PERFORM pg_catalog.setval('lagproof.accepted_epoch', epoch) FROM lagproof.fence;
        PERFORM pg_catalog.setval('lagproof.unstamped_write', 0, %t);
    END IF;
    -- The original source, on which alone lagproof.unstamped_write starts with a value, has been open all along.
    PERFORM pg_catalog.setval('lagproof.open_time', 0)
    WHERE pg_catalog.pg_sequence_last_value('lagproof.open_time') IS NULL AND (SELECT attempt = 0 OR epoch = 1 FROM lagproof.fence)
        AND pg_catalog.pg_sequence_last_value('lagproof.unstamped_write') IS NOT NULL;
    -- A primary that an earlier release opened at a cutover has no such time.
    PERFORM pg_catalog.setval('lagproof.open_time', lagproof.convert_to_microseconds(pg_catalog.clock_timestamp()))
    WHERE pg_catalog.pg_sequence_last_value('lagproof.open_time') IS NULL AND (SELECT mode <> 'replica' FROM lagproof.fence);
    IF pg_catalog.pg_sequence_last_value('lagproof.confirmed_run') IS NULL THEN
        PERFORM lagproof.record_confirmed_run();
        -- A primary of an earlier release may be a restored backup, unless a node of that release has checked this run.
        PERFORM pg_catalog.setval('lagproof.confirmed_run', 0) FROM lagproof.fence, lagproof.log_anchor
        WHERE mode <> 'replica'
            AND pg_catalog.pg_sequence_last_value('lagproof.confirmed_start') IS DISTINCT FROM lagproof.get_start_time()
            AND (anchor ? 'is_start_unchecked'
                OR (anchor ->> 'server_start_time')::timestamptz <> pg_catalog.pg_postmaster_start_time());
    END IF;
    PERFORM lagproof.define_fence_mode(mode) FROM (SELECT mode FROM lagproof.fence FOR UPDATE) AS locked;
    PERFORM lagproof.define_trigger_function(NULL);
    GRANT EXECUTE ON FUNCTION lagproof.enforce_fence TO PUBLIC;
    PERFORM lagproof.fence_table('lagproof.marker'), lagproof.reconcile_encoding_trigger('lagproof.marker');
END $$;
`, initialState.Mode, initialState.Epoch, options.IsPrimary)
}

// Install creates the objects of the fence after control.Install, and leaves an existing fence in
// its state. The caller then runs lagproof.fence_table on each user table.
func Install(ctx context.Context, querier postgres.Querier, options Options) error {
	if _, err := querier.Exec(ctx, BuildInstallSQL(options)+TableGuardsSQL, dialect.Adapter); err != nil {
		return fmt.Errorf("create the epoch fence: %w", err)
	}
	return nil
}

// IsRefusal reports whether err is a write that the fence, or a read-only server, refused.
func IsRefusal(err error) bool {
	return postgres.GetSQLState(err) == pgerrcode.ReadOnlySQLTransaction
}

// DescribeUnstampedWriter returns the client that last wrote without an epoch, or "" if none did within maxAge.
func DescribeUnstampedWriter(
	ctx context.Context, querier postgres.Querier, maxAge time.Duration,
) (description string, err error) {
	// The absolute age keeps a backward clock jump from reporting an old write for a long time.
	err = querier.QueryRow(ctx, `
		SELECT CASE WHEN abs(date_part('epoch', clock_timestamp()) - (sample >> 32)) <= $1
				OR lagproof.get_shortcut() ->> 'recording_group' IS NOT NULL
			THEN concat_ws(', ', 'backend ' || (sample & 2147483647)::text, nullif(backend_type, 'client backend'), 'role ' || rolname,
				'application ' || nullif(application_name, ''), 'address ' || host(client_addr))
			ELSE '' END
		FROM pg_sequence_last_value('lagproof.unstamped_write') AS sample
		LEFT JOIN pg_stat_get_activity(coalesce(sample & 2147483647, 0)::integer) ON true
		LEFT JOIN pg_roles ON pg_roles.oid = usesysid`, maxAge.Seconds()).Scan(&description)
	if err != nil {
		return "", fmt.Errorf("read the latest unstamped write: %w", err)
	}
	return description, nil
}
