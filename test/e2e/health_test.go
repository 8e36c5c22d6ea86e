package e2e

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/test/harness"
)

func TestRefusedLoginMakesANodeUnhealthyButAnOutageDoesNot(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: "CREATE TABLE item (id int PRIMARY KEY)"})
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	identity, err := pki.Load(configuration.SecretsDirectory, pki.OperatorName)
	require.NoError(t, err)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: identity.NewClientTLS(), DisableKeepAlives: true}}
	getHealth := func(nodeName string) (statusCode int, body string) {
		node, _ := configuration.FindNode(nodeName)
		response, err := client.Get("https://" + node.Address + "/healthz")
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return response.StatusCode, string(content)
	}

	cluster.InjectFault("kill", "cloud-c-0", "--only=database")
	connection := pgtest.Connect(t, cluster.GetDSN(0, "cloud-b"))
	for _, statement := range []string{
		"ALTER ROLE lagproof NOLOGIN",
		"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'lagproof' AND pid <> pg_backend_pid()",
	} {
		_, err = connection.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	var statusCode int
	var body string
	harness.WaitUntil(t, "cloud-b-0 is unhealthy", func() bool {
		statusCode, body = getHealth("cloud-b-0")
		return statusCode == http.StatusServiceUnavailable
	})
	require.Contains(t, body, "SQLSTATE 28000")
	statusCode, body = getHealth("cloud-c-0")
	require.Equal(t, http.StatusOK, statusCode, body)

	_, err = connection.Exec(t.Context(), "ALTER ROLE lagproof LOGIN")
	require.NoError(t, err)
	harness.WaitUntil(t, "cloud-b-0 is healthy again", func() bool {
		statusCode, _ = getHealth("cloud-b-0")
		return statusCode == http.StatusOK
	})
}
