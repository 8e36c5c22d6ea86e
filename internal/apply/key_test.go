package apply_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func moveItem(previousID, id string) change.Change {
	return change.Change{
		Operation: change.OperationUpdate, Relation: itemRelation, Old: encodeRow(previousID, ""),
		New: change.AppendTuple(nil, change.NewText(id), change.Value{Kind: change.ValueUnchanged}),
	}
}

func TestMovedRowSurvivesAnEqualKeyWithAnotherText(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	target.options.PartialCopy = loadedCopy{}
	pgtest.Exec(t, target.options.Database.DSN, `DROP TABLE item; CREATE TABLE item (id numeric PRIMARY KEY, name text);
		INSERT INTO item VALUES (1.0, 'a'), (3.0, 'b'), (5.0, 'c')`)
	require.NoError(t, target.applyTransactions(0, []change.Change{
		moveItem("1.0", "2"), insertItem("1.00", "new"), moveItem("3.0", "4"), moveItem("5.0", "3.00"),
	}))
	require.Equal(t, "1.00new 2a 3.00c 4b", target.readItems())
}

func TestUpdateAndDeleteByAnotherKeyAreRefused(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	pgtest.Exec(t, target.options.Database.DSN, "ALTER TABLE item DROP CONSTRAINT item_pkey")
	require.NoError(t, target.applyTransactions(0, []change.Change{insertItem("1", "a")}))
	target.options.Start.AppliedPosition = 1
	for _, refused := range []change.Change{updateItem("1", "b"), deleteItem("1")} {
		require.ErrorContains(t, target.applyTransactions(1, []change.Change{refused}),
			`table public.item has the key ["id"] in the log and the key [] on this copy`)
	}
	require.Equal(t, "1a", target.readItems())
}

func TestColumnThatWasDroppedTooEarlyHasARemedy(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	insertion := []change.Change{insertItem("1", "a")}
	pgtest.Exec(t, target.options.Database.DSN, "ALTER TABLE item DROP COLUMN name")
	require.ErrorContains(t, target.applyTransactions(0, insertion), "ADD COLUMN or RENAME it here")
	pgtest.Exec(t, target.options.Database.DSN, "ALTER TABLE item ADD COLUMN name text")
	require.NoError(t, target.applyTransactions(0, insertion))
	require.Equal(t, "1a", target.readItems())
}

func TestKeyColumnCanOverrideTheCollationOfItsDomain(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	pgtest.Exec(t, target.options.Database.DSN, `DROP TABLE item; CREATE DOMAIN code AS text COLLATE "C";
		CREATE TABLE item (id code COLLATE "en-x-icu" PRIMARY KEY, name text UNIQUE);
		INSERT INTO item VALUES ('1', 'a'), ('2', 'b'), ('3', 'c')`)
	require.NoError(t, target.applyTransactions(0, []change.Change{
		updateItem("1", "d"), deleteItem("2"), moveItem("3", "4"), insertItem("5", "a"),
	}))
	require.Equal(t, "1d 4c 5a", target.readItems())
}
