package fence_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestPromotionKeepsASequenceWithinItsColumns(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent := database.connectAgent()
		require.NoError(t, execute(agent, `SET search_path = public; CREATE DOMAIN code AS smallint;
			CREATE SEQUENCE rising; CREATE SEQUENCE falling INCREMENT -1; CREATE SEQUENCE outgrown START 40000;
			CREATE TABLE depot (
				id smallint DEFAULT nextval('rising'), code code DEFAULT nextval('falling'), bucket smallint DEFAULT nextval('outgrown') % 8);
			INSERT INTO depot DEFAULT VALUES; RESET search_path`))
		require.NoError(t, pgx.BeginFunc(t.Context(), agent, func(transaction pgx.Tx) error {
			_, err := fence.AdvanceSequences(t.Context(), transaction, fence.SequenceHistory{}, 1_000_000)
			return err
		}))
		require.Equal(t, []int{16385, -16385, 1040001}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY[nextval('rising'), nextval('falling'), nextval('outgrown')]"))
	})
}

func TestReleasedSequenceWithoutAnIntegerColumnPassesThePrimarysSample(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent := database.connectAgent()
		require.NoError(t, execute(agent, `CREATE TABLE public.invoice (id serial); INSERT INTO public.invoice VALUES (100);
			CREATE SEQUENCE public.number; CREATE SEQUENCE public.short MAXVALUE 200; CREATE SEQUENCE public.unused;
			SELECT lagproof.stop_sequences(narrows_all => false)`))
		var sample []catalog.Sequence
		for _, name := range []string{"invoice_id_seq", "number", "short", "unused", "missing"} {
			sample = append(sample, catalog.Sequence{
				Name: change.TableName{Schema: "public", Table: name}, LastValue: 100, IsCalled: name != "unused",
			})
		}
		require.NoError(t, fence.RecordSequenceSample(t.Context(), agent, sample))
		require.NoError(t, fence.ReleaseSequences(t.Context(), agent, nil))
		require.Equal(t, []int{101, 1000101, 151, 1}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY[nextval('invoice_id_seq'), nextval('number'), nextval('short'), nextval('unused')]"))
	})
}
