package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestStatementKeepsItsParameterTypesAfterDDL(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		const insertSQL = "INSERT INTO invoice VALUES ($1, $2)"
		f.executeAtBothSites("CREATE TYPE state AS ENUM ('open'); CREATE TABLE invoice (amount bigint, state state)")
		client, other := f.connectClient(), f.connectClient()
		names := []string{"named", ""}
		if f.Config.Gateway.PoolMode == "session" {
			executeSQL(t, client, "PREPARE from_sql AS "+insertSQL)
			names = append(names, "from_sql")
		}
		prepareStatement(t, client, "named", insertSQL)
		prepareStatement(t, client, "", insertSQL)
		f.executeAtBothSites("ALTER TABLE invoice ALTER amount TYPE float8")
		binaryBigint := []byte{0, 0, 0, 0, 0, 0, 0x05, 0xdc}
		for _, site := range []string{sourceSite, targetSite} {
			if site == targetSite {
				f.cutOver(site)
			}
			for _, name := range names {
				executeSQL(t, other, "SELECT 1")
				require.NoError(t, client.PgConn().ExecPrepared(t.Context(), name, [][]byte{binaryBigint, []byte("open")},
					[]int16{pgtype.BinaryFormatCode, pgtype.TextFormatCode}, nil).Read().Err, name)
			}
			require.Equal(t, len(names),
				pgtest.QueryValue[int](t, f.getCopyDSN(site), "SELECT count(*) FROM invoice WHERE amount = 1500"), site)
		}
	})
}

func TestStatementWithTooManyParametersHarmsNoSession(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		f.executeAtBothSites("CREATE TYPE state AS ENUM ('open'); CREATE TABLE scan (id bigint)")
		var rows []string
		for index := range 70_000 {
			rows = append(rows, fmt.Sprintf("($%d)", index+1))
		}
		sql := "INSERT INTO scan VALUES " + strings.Join(rows, ",")
		client := connectRawClient(t, f.getDSN(""))
		exchange := func(messages ...pgproto3.FrontendMessage) []string {
			return client.exchangeMessages(matchOccurrence("ReadyForQuery", 1), append(messages, &pgproto3.Sync{})...)
		}
		// After the read of pg_type, the gateway translates the session's descriptions on the target.
		exchange(&pgproto3.Parse{Query: "SELECT FROM pg_type LIMIT 0"}, &pgproto3.Bind{}, &pgproto3.Execute{})
		exchange(&pgproto3.Parse{Name: "bulk", Query: sql}, &pgproto3.Parse{Query: sql})
		f.cutOver(targetSite)
		for _, name := range []string{"bulk", ""} {
			require.Equal(t, []string{"ParameterDescription", "NoData", "ErrorResponse 08P01", "ReadyForQuery I"},
				exchange(&pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Bind{PreparedStatement: name}))
		}
	})
}
