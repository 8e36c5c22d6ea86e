package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingNamedAfterALargeParameterFollowsTheSession(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		client, token := f.connectClient(), strings.Repeat("x", 50000)
		executeSQL(t, client, "SELECT set_config($1, $2, false), set_config($3, $4, false)",
			"app.token", token, "app.tenant", "north")
		f.cutOver(targetSite)
		require.Equal(t, "north", queryValue[string](t, client, "SELECT current_setting('app.' || 'tenant')"))
		require.Equal(t, token+token, queryValue[string](t, client, "SELECT current_setting('app.token') || $1", token))
	})
}
