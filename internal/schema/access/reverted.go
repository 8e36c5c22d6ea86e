package access

import (
	"context"
	"fmt"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
)

// RecordRestored saves the roles and database properties of a primary that has just been fenced as restored, so
// that replicas can distinguish them from later changes. It keeps the first record of each lagproof.restore_id.
func RecordRestored(ctx context.Context, querier postgres.Querier) error {
	if isUpgraded, err := hasRestoredAccessTable(ctx, querier); err != nil || !isUpgraded {
		return err
	}
	restored, err := Load(ctx, querier)
	if err != nil || restored.RestoredDigests != nil {
		return err
	}
	record, err := loadExportedRecord(ctx, querier)
	if err != nil {
		return err
	}
	if _, err := querier.Exec(ctx, `
		INSERT INTO lagproof.restored_access (restore_id, digests, record) VALUES ($1, $2, $3)
		ON CONFLICT (is_singleton) DO UPDATE SET restore_id = $1, digests = $2, record = $3, replayed_role_names = DEFAULT`,
		restored.RestoreID, restored.computeDigests(), record,
	); err != nil {
		return fmt.Errorf("write lagproof.restored_access: %w", err)
	}
	return nil
}

// hasRestoredAccessTable is false for a schema that its agent has not upgraded yet.
func hasRestoredAccessTable(ctx context.Context, querier postgres.Querier) (isPresent bool, err error) {
	err = querier.QueryRow(ctx, "SELECT to_regclass('lagproof.restored_access') IS NOT NULL").Scan(&isPresent)
	return isPresent, err
}

// mayHaveLostChange is false if the restored primary holds every change of the property that this copy has received.
// A value that the backup's record lacks may have been removed again before this copy could receive it.
func (b baseline) mayHaveLostChange(restored Record, d difference) bool {
	return b.received.Version == 0 || b.received.Epoch != restored.Epoch ||
		b.received.Version > restored.Version &&
			(b.received.Digests[d.name] != restored.Digests[d.name] ||
				d.kind != kindRole && d.primaryValue != "" || d.isRestriction())
}

// findReverted returns the primary's values that this copy must not adopt. The change log has no roles or database
// settings, so a primary that was restored keeps those values of its backup that Restore did not replace. Each
// stays in the result until it changes on the primary, or this copy has it too.
func (p *statePair) findReverted(stored baseline) propertyDigests {
	reverted := propertyDigests{}
	for _, d := range p.listDifferences() {
		digest := computeDigest(d.primaryValue)
		isFromBackup := p.primary.RestoredDigests == nil || p.primary.RestoredDigests[d.name] == digest
		isNewlyReverted := stored.restoreID != p.primary.RestoreID && isFromBackup && p.hasChangedOnPrimary(d) &&
			stored.mayHaveLostChange(p.primary.RestoredRecord, d)
		if isNewlyReverted || stored.reverted.hasProperty(d) && stored.reverted[d.name] == digest {
			reverted[d.name] = digest
		}
	}
	return reverted
}

func (s propertyDigests) hasProperty(d difference) bool {
	_, isPresent := s[d.name]
	return isPresent
}

// describeReverted returns a condition for each reverted difference. It blocks a cutover to any site, because the
// primary accepts the old value meanwhile.
func describeReverted(differences []difference, reverted propertyDigests) (conditions []readiness.Condition) {
	for _, d := range differences {
		if reverted.hasProperty(d) {
			kind, _, _ := strings.Cut(d.name, ":")
			conditions = append(conditions, readiness.Condition{
				Kind: readiness.Kind(kind), Name: d.name,
				Message: d.describe(nil) + ", which was restored and may have lost that change",
				Remedy:  "give both copies the value that is right",
			})
		}
	}
	return conditions
}
