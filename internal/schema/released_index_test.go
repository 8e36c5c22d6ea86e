package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/reconcile"
	"lagproof.dev/lagproof/internal/topology"
)

func TestIndexWithADuplicateIsRecordedDuringAPromotion(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE customer (email text, phone text UNIQUE);
		CREATE UNIQUE INDEX email ON customer (email)`)
	m.transferSchema(t)
	connection, err := postgres.Connect(t.Context(), m.target.GetDatabase(), "test")
	require.NoError(t, err)
	defer postgres.Close(connection)
	dropIndex := func(name string) bool {
		isDropped, err := reconcile.DropReleasedIndex(
			t.Context(), m.target, connection, change.TableName{Schema: "public", Table: name})
		require.NoError(t, err)
		return isDropped
	}
	require.False(t, dropIndex("email"), "the primary enforces it")

	m.UpdateTopology(func(state *topology.State) {
		state.Cutover.IsPromotion, state.Cutover.Phase = true, topology.CutoverPreparing
		state.Promotion = &topology.Promotion{}
	})
	require.False(t, dropIndex("customer_phone_key"), "a constraint cannot be dropped concurrently")
	require.True(t, dropIndex("email"))
	require.Contains(t, m.queryTarget(t, failureErrorsSQL), "while the primary was lost")

	m.UpdateTopology(func(state *topology.State) { state.Cutover, state.Promotion = topology.Cutover{}, nil })
	m.execOnTarget(t, "SELECT lagproof.retry_failed_ddl()")
	m.requireEqualSchemas(t)
}
