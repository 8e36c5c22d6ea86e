package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/schema/install"
)

func TestLookupByKeyNeedsNoPrivilegeOnADomainsFunction(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE ROLE depot; CREATE EXTENSION citext;
			CREATE FUNCTION is_code(text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END';
			CREATE DOMAIN number AS int CHECK (is_code(VALUE::text)); CREATE DOMAIN serial_number AS number;
			CREATE DOMAIN country AS char(2) COLLATE "POSIX" CHECK (is_code(VALUE));
			CREATE DOMAIN email AS citext CHECK (is_code(VALUE)); CREATE DOMAIN route AS int[] CHECK (is_code(VALUE::text));
			CREATE TABLE parcel (id serial_number, origin country, sender email, stops route, weight int,
				PRIMARY KEY (id, origin, sender, stops, weight));
			INSERT INTO parcel VALUES (1, 'de', 'Ann', '{1,2}', 5), (1, 'dk', 'Ann', '{1,2}', 5);
			ALTER TABLE parcel OWNER TO depot`, version)
		callEndpoint(t, m.source, install.Endpoint)
		m.execOnSource(t, "REVOKE EXECUTE ON FUNCTION is_code FROM PUBLIC")
		connection, err := postgres.Connect(t.Context(), m.source.GetDatabase(), "scrub")
		require.NoError(t, err)
		defer postgres.Close(connection)
		table, err := catalog.LoadTable(t.Context(), connection, change.TableName{Schema: "public", Table: "parcel"})
		require.NoError(t, err)
		keys := []snapshot.Key{{"1", "dk", "ANN", "{1,2}", "5"}, {"2", "de", "Ann", "{1,2}", "5"}}
		var origins []string
		require.NoError(t, snapshot.Read(t.Context(), connection, table, func(reader *snapshot.Reader) error {
			return reader.ReadKeys(t.Context(), keys, func(values []change.Value) error {
				origins = append(origins, string(values[1].Data))
				return nil
			})
		}))
		require.Equal(t, []string{"dk"}, origins)
	})
}
