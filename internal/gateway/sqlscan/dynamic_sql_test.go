package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArgumentOfDynamicSQLIsNoStatement(t *testing.T) {
	require.Zero(t, ScanBody([]byte("BEGIN EXECUTE 'SELECT $1' USING 'read write'; END"), Signature{}).Flags)
	require.Equal(t, DisablesReadOnly, ScanBody([]byte("BEGIN EXECUTE 'SET TRANSACTION READ WRITE'; END"), Signature{}).Flags)
}
