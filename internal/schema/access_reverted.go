package schema

import (
	"context"
	"fmt"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
)

// RecordRestoredAccess saves the roles and database properties of a primary that has just been fenced as restored, so
// that replicas can distinguish them from later changes. It keeps the first record of each lagproof.restore_id.
func RecordRestoredAccess(ctx context.Context, querier postgres.Querier) error {
	var isUpgraded bool
	err := querier.QueryRow(ctx, "SELECT to_regclass('lagproof.restored_access') IS NOT NULL").Scan(&isUpgraded)
	if err != nil || !isUpgraded {
		return err
	}
	restored, err := loadAccess(ctx, querier)
	if err != nil || restored.RestoredDigests != nil {
		return err
	}
	if _, err := querier.Exec(ctx, `
		INSERT INTO lagproof.restored_access (restore_id, digests) VALUES ($1, $2)
		ON CONFLICT (is_singleton) DO UPDATE SET restore_id = $1, digests = $2`,
		restored.RestoreID, restored.listProperties(restored).computeDigests(),
	); err != nil {
		return fmt.Errorf("write lagproof.restored_access: %w", err)
	}
	return nil
}

// findReverted returns the primary's values that this copy must not adopt. The change log has no roles or database
// settings, so a primary that was restored keeps those of its backup. Each such value stays in the result until it
// changes on the primary, or this copy has it too.
func (p *accessPair) findReverted(stored baseline) propertyDigests {
	reverted := propertyDigests{}
	for _, d := range p.listDifferences() {
		digest := computeDigest(d.primaryValue)
		isFromBackup := p.primary.RestoredDigests == nil || p.primary.RestoredDigests[d.name] == digest
		isNewlyReverted := stored.restoreID != p.primary.RestoreID && isFromBackup && p.hasChangedOnPrimary(d)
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
				Remedy:  "repeat the change on the primary, or undo it on this copy",
			})
		}
	}
	return conditions
}
