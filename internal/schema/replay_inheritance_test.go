package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/schema/postdata"
)

func TestDDLOnAParentReachesTheDeferredObjectsOfItsChildren(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE invoice (id int PRIMARY KEY, amount int, note text);
		CREATE TABLE draft () INHERITS (invoice); CREATE TABLE quote (UNIQUE (amount)) INHERITS (draft);
		CREATE INDEX ON draft (note);
		CREATE TABLE parcel (weight int); CREATE TABLE letter () INHERITS (parcel);
		ALTER TABLE letter ADD CONSTRAINT positive CHECK (weight > 0) NOT VALID`)
	m.restoreSchema(t)
	m.replicateDDL(t, "ALTER TABLE invoice RENAME amount TO total; ALTER TABLE invoice DROP note; "+
		"DROP TABLE parcel CASCADE; ALTER TABLE invoice ADD CONSTRAINT positive CHECK (total > 0)")
	require.NoError(t, postdata.Finish(t.Context(), m.target))
	m.requireEqualSchemas(t)
}
