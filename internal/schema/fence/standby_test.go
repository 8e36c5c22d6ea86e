package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestDirectWriteWaitsForTheSynchronousStandbyWhateverItsSetting(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		// getCommitSetting returns the setting that a transaction would commit with.
		getCommitSetting := func(setting, epoch string) (effective string) {
			writer := database.connect("application")
			require.NoError(t, execute(writer, "SET lagproof.epoch = '"+epoch+"'; SET synchronous_commit = "+setting))
			require.NoError(t, execute(writer, "BEGIN; "+insertSQL))
			require.NoError(t, writer.QueryRow(t.Context(), "SHOW synchronous_commit").Scan(&effective))
			require.NoError(t, execute(writer, "ROLLBACK"))
			return effective
		}
		require.Equal(t, "off", getCommitSetting("off", ""))
		database.StartStandby(t)
		for setting, expected := range map[string]string{"off": "on", "local": "on", "remote_apply": "remote_apply"} {
			require.Equal(t, expected, getCommitSetting(setting, ""), setting)
			require.Equal(t, expected, getCommitSetting(setting, "1"), setting)
		}
	})
}
