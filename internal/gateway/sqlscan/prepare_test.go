package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneShortNumberIsNoDateLiteral(t *testing.T) {
	for text, expected := range map[string]bool{"30 days": false, "100": false, "1/2/3": true, "1030": true, "Jan 2 99": true, "-1 2:03": true} {
		require.Equal(t, expected, MayHaveDateLiteral([]byte("SELECT '"+text+"'"), false), text)
	}
}
