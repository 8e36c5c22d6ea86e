package rollforward

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// ReplayCutover repeats a cutover on its target, which was restored from a backup of its time as a replica. End is the
// end of the earlier epoch. The copy is then fenced as the primary of epoch, and Run applies the rest of the log.
func ReplayCutover(ctx context.Context, options Options, epoch, attempt uint64) error {
	readLog := options.ReadLog
	options.ReadLog = func(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error {
		return readLog(ctx, after, func(fragment *change.Transaction) error {
			if len(fragment.Changes) > 0 && fragment.Changes[0].Marker != nil &&
				fragment.Changes[0].Marker.Kind == change.MarkerPrimaryRepair {
				return errors.New("the former primary was repaired after the backup, which no replica may repeat")
			}
			return handle(fragment)
		})
	}
	return runRecovery(ctx, options, func(r *recovery) error {
		if err := r.applyLog(ctx); err != nil {
			return err
		}
		hasSequenceSample := !r.ReadSequenceHistory(ctx).Latest.Time.IsZero()
		_, err := fence.Apply(ctx, r.connection, fence.Transition{
			LockTimeout: fenceLockTimeout,
			GetNext: func(state fence.State) (fence.State, bool) {
				return fence.State{
					Mode: fence.ModeRecovering, Epoch: epoch, Attempt: attempt, Phase: phaseRollingForward,
					LogEnd: fence.LogEnd{Position: r.End.Position, Generation: r.End.Generation},
				}, state.Mode == fence.ModeReplica && state.Attempt < attempt
			},
			RunBefore: func(ctx context.Context, transaction pgx.Tx) error {
				if err := requireCompleteReplica(ctx, transaction, hasSequenceSample); err != nil {
					return err
				}
				_, err := transaction.Exec(ctx, recordRestoreSQL)
				return err
			},
		})
		return err
	})
}

// requireCompleteReplica repeats those preconditions of the cutover that the backup may not have met yet.
// A replica has no value of a sequence, so one that feeds no integer column needs a sample.
func requireCompleteReplica(ctx context.Context, transaction pgx.Tx, hasSequenceSample bool) error {
	var problem string
	err := transaction.QueryRow(ctx, `
		SELECT CASE
			WHEN (SELECT state <> $1 FROM lagproof.position) THEN 'needs a resync'
			WHEN EXISTS (TABLE lagproof.ddl_failure) THEN 'has rows in lagproof.ddl_failure'
			WHEN EXISTS (TABLE lagproof.deferred_statement) THEN 'lacks indexes or constraints'
			WHEN EXISTS (TABLE lagproof.stale_view) THEN 'has materialized views that its agent has yet to refresh'
			WHEN EXISTS (TABLE lagproof.deviation) THEN 'has rows in lagproof.deviation'
			WHEN NOT $2 AND EXISTS (
				SELECT relation::oid FROM lagproof.stopped_sequence JOIN pg_sequence ON seqrelid = relation
				EXCEPT SELECT sequence_oid FROM (
					SELECT objid, refobjid, refobjsubid FROM pg_depend
					WHERE classid = 'pg_class'::regclass AND refclassid = classid
					UNION SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef ON pg_attrdef.oid = objid
					WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass
				) AS dependency (sequence_oid, table_oid, column_number)
				JOIN pg_attribute ON (attrelid, attnum) = (table_oid, column_number)
				WHERE atttypid = ANY ('{int2,int4,int8}'::regtype[])
			) THEN 'has a sequence that feeds no integer column, and no reachable replica has sampled its value'
			ELSE '' END`, control.StateStreaming, hasSequenceSample).Scan(&problem)
	if err == nil && problem != "" {
		err = fmt.Errorf("the copy %s", problem)
	}
	return err
}
