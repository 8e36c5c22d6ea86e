package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanFindsRoleChanges(t *testing.T) {
	for sql, expected := range map[string]bool{
		"SELECT 1; create user a":                      true,
		"REVOKE a FROM b; SELECT 1 FROM c JOIN d ON e": true,
		"GRANT CONNECT ON DATABASE a TO b":             true,
		"REASSIGN OWNED BY a TO b":                     true,
		"GRANT SELECT ON a TO b":                       false,
		"CREATE USER MAPPING FOR a SERVER b":           false,
		"SELECT 'CREATE ROLE a'; SET ROLE a":           false,
	} {
		summary := Scan([]byte(sql), false)
		require.Equal(t, expected, summary.Has(ChangesRoles), sql)
	}
}
