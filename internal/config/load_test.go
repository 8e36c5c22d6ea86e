package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

const samplePath = "testdata/lagproof.yaml"

func loadEditedSample(t *testing.T, oldText, newText string) (*Config, error) {
	content, err := os.ReadFile(samplePath)
	require.NoError(t, err)
	require.Contains(t, string(content), oldText)
	path := filepath.Join(t.TempDir(), "lagproof.yaml")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), oldText, newText)), 0o600))
	return Load(path)
}

func TestLoadAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	for name, edit := range map[string][2]string{
		"CRLF":               {"\n", "\r\n"},
		"byte order mark":    {"version", "\ufeffversion"},
		"document separator": {"mode: manual\n", "mode: manual\n---\n"},
		"empty section":      {"log:", "scrub:\nlog:"},
		"merge key":          {"    roles: [agent]\n", "    <<: {roles: [agent]}\n"},
		"quoted number":      {"version: 1", `version: "1"`},
		"space in a size":    {"2GiB", "2 GiB"},
	} {
		t.Run(name, func(t *testing.T) {
			config, err := loadEditedSample(t, edit[0], edit[1])
			require.NoError(t, err)
			require.Equal(t, ByteSize(2<<30), config.Log.MaxSize)
			require.Equal(t, 500*time.Millisecond, config.Verify.CheckpointInterval)
			require.Equal(t, NewDefault().Scrub, config.Scrub)
			require.Equal(t, DurabilitySynchronousStandby, config.Sites[0].Durability)
			require.Equal(t, filepath.Join(filepath.Dir(config.Path), "data", "cloud-0"), config.Nodes[1].DataDirectory)
		})
	}
}

func TestRelativePathsStartAtTheDirectoryOfTheFile(t *testing.T) {
	config, err := loadEditedSample(t, "log:", "gateway: {certificate_file: tls/a.crt, key_file: a.key}\nlog:")
	require.NoError(t, err)
	directory := filepath.Dir(config.Path)
	require.Equal(t, filepath.Join(directory, "tls/a.crt"), config.Gateway.CertificateFile)
	require.Equal(t, filepath.Join(directory, "a.key"), config.Gateway.KeyFile)
	require.Equal(t, "pg_dump", config.Schema.PgDump)

	require.NoError(t, config.Set("schema.pg_dump=./pg_dump"))
	require.Equal(t, filepath.Join(directory, "pg_dump"), config.Schema.PgDump)
}

func TestLoadNamesLineAndCause(t *testing.T) {
	for _, testCase := range []struct{ oldText, newText, expected string }{
		{"mode: manual", "mdoe: manual", "line 29: repair.mdoe: unknown key"},
		{"mode: manual", "mode: never", `line 29: repair.mode: expected one of auto, manual`},
		{"mode: manual", "mode:", "line 29: repair.mode: expected a string, found no value"},
		{"mode: manual", "mode: manual\n  mode: auto", `line 30: mapping key "mode" already defined at line 29`},
		{"repair:", "---\nrepair:", "more than one YAML document"},
		{
			"500ms", "500",
			`line 27: verify.checkpoint_interval: expected a duration such as 500ms, 30s or 24h, found "500"`,
		},
		{"500ms", "0s", "line 27: verify.checkpoint_interval: must be greater than zero"},
		{"500ms", "-1s", "line 27: verify.checkpoint_interval: must not be negative"},
		{"2GiB", "large", "line 25: log.max_size: expected a size"},
		{"2GiB", "1,5GiB", "line 25: log.max_size: expected a size"},
		{"version: 1", "version: 2", "line 1: version: this release reads version 1, found 2"},
		{"    site: cloud", "    site: clod", `line 20: nodes[1].site: site "clod" is not listed in sites`},
		{"7402", "7400", `line 23: nodes[1].address: "127.0.0.1:7400" is already used by nodes[0].address`},
		{"[agent]", "[agent, gateway]", `line 19: nodes[1].gateway_address: expected host:port`},
		{"[agent]", "[log_store]", `line 8: shards[0]: expected one node with role agent at site "cloud", found 0`},
	} {
		t.Run(testCase.newText, func(t *testing.T) {
			_, err := loadEditedSample(t, testCase.oldText, testCase.newText)
			require.ErrorContains(t, err, testCase.expected)
		})
	}
}

func TestSavedOverridesLoadUnchanged(t *testing.T) {
	config, err := Load(samplePath)
	require.NoError(t, err)
	require.ErrorContains(t, config.Set("repair.speed=1"), "--set: repair.speed: unknown key")
	require.ErrorContains(t, config.Set("repair.mode"), "expected KEY=VALUE")
	require.NoError(t, config.Set("log.max_size=1000001"))
	require.NoError(t, config.Set("schema.exclude=[public.cache]"))

	config.Path = filepath.Join(t.TempDir(), "lagproof.yaml")
	require.NoError(t, statefile.WriteEncoded(config.Path, config.Encode))
	reloaded, err := Load(config.Path)
	require.NoError(t, err)
	require.Equal(t, ByteSize(1000001), reloaded.Log.MaxSize)
	require.Equal(t, []string{"public.cache"}, reloaded.Schema.Exclude)
	require.Equal(t, config.Nodes, reloaded.Nodes)
}

func TestLoadRefusesAnOversizedOrEndlessFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dump.sql")
	require.NoError(t, os.WriteFile(path, make([]byte, maxFileSize+1), 0o600))
	for _, path := range []string{path, "/dev/zero"} {
		_, err := Load(path)
		require.ErrorContains(t, err, path+" is larger than the limit of 8 MiB")
	}
}

func TestEncodeWithoutDefaultsKeepsOnlyChangedKeys(t *testing.T) {
	expected, err := loadEditedSample(t, "", "")
	require.NoError(t, err)
	require.NoError(t, expected.Set("repair.mode=manual"))
	require.NoError(t, statefile.WriteEncoded(expected.Path, expected.EncodeWithoutDefaults))
	actual, err := Load(expected.Path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	content, err := os.ReadFile(expected.Path)
	require.NoError(t, err)
	require.Contains(t, string(content), "repair:\n  mode: manual\n")
	require.NotContains(t, string(content), "history_retention")
}
