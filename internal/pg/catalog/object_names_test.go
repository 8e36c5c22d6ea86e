package catalog_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

func TestRenameCountsIdentifyTheFormerName(t *testing.T) {
	t.Parallel()
	_, connection := createDatabase(t, pgtest.Start(t), `
		CREATE SCHEMA lagproof; CREATE TABLE lagproof.ddl_history (payload jsonb);
		CREATE DOMAIN reference AS regclass; CREATE DOMAIN configurations AS regconfig[];
		CREATE TYPE pair AS (amount int, operator regoperator);
		CREATE TABLE item (id oid, a regdictionary, b regcollation[], c reference[], d configurations, e pair, note text)`)
	loadFingerprint := func() catalog.Fingerprint {
		fingerprints, err := catalog.LoadFingerprints(t.Context(), connection, nil)
		require.NoError(t, err)
		return fingerprints[0]
	}
	previous := loadFingerprint()
	columnNames, err := catalog.LoadNameColumns(t.Context(), connection, []uint32{previous.OID})
	require.NoError(t, err)
	require.ElementsMatch(t, strings.Fields("a b c d e"), columnNames[previous.OID])
	tariffHash := catalog.HashName("tariff")
	for statement, expected := range map[string]catalog.NameHash{
		"ALTER TABLE tariff RENAME TO rate":                           tariffHash,
		"alter table if exists only public.TARIFF\n rename to rate;":  tariffHash,
		`ALTER TABLE "public"."Tariff" RENAME TO "Rate"`:              tariffHash,
		"ALTER TEXT SEARCH CONFIGURATION tariff RENAME TO rate":       tariffHash,
		"ALTER FUNCTION tariff(integer, text) RENAME TO rate":         tariffHash,
		"ALTER TABLE public.item RENAME CONSTRAINT tariff TO rate":    tariffHash,
		`ALTER TABLE item RENAME CONSTRAINT "old tariff" TO rate`:     catalog.AnyNameHash,
		`/* a */ ALTER TABLE item RENAME CONSTRAINT "Tariff" TO b`:    tariffHash,
		"ALTER TABLE item ADD CONSTRAINT a UNIQUE USING INDEX tariff": tariffHash,
		"ALTER TABLE tariff SET SCHEMA archive":                       catalog.AnyNameHash,
		`ALTER TABLE "old tariff" RENAME TO rate`:                     catalog.AnyNameHash,
		`ALTER TABLE U&"t\0061riff" RENAME TO rate`:                   catalog.AnyNameHash,
		"ALTER TABLE tarifé RENAME TO rate":                           catalog.AnyNameHash,
		"ALTER TABLE tariff -- old\n RENAME TO rate":                  catalog.AnyNameHash,
	} {
		_, err := connection.Exec(t.Context(), `INSERT INTO lagproof.ddl_history
			VALUES (jsonb_build_object('tag', 'ALTER TABLE', 'statement', $1::text))`, statement)
		require.NoError(t, err)
		current := loadFingerprint()
		hashes := previous.RenameCounts.ListChangedHashes(current.RenameCounts)
		require.Equal(t, []catalog.NameHash{expected}, slices.Compact(hashes), statement)
		require.Equal(t, previous.AttributeHash, current.AttributeHash)
		previous = current
	}
}
