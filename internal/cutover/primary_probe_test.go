package cutover

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestProbeThatCannotUseItsCertificatesProvesNothing(t *testing.T) {
	t.Parallel()
	// With sslnegotiation=direct, the handshake precedes PostgreSQL's protocol, so any TLS server suffices.
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{NextProtos: []string{"postgresql"}}
	server.StartTLS()
	defer server.Close()
	dsn := "postgres://lagproof@" + server.Listener.Addr().String() + "/app?sslnegotiation=direct&sslmode="
	for options, expectedMessage := range map[string]string{
		"verify-full&sslrootcert=" + filepath.Join(t.TempDir(), "absent.crt"): "invalid connection string",
		"verify-full": "certificate",
		"verify-ca":   "certificate",
	} {
		operator := &Operator{Config: &config.Config{Shards: []config.Shard{
			{Name: "main", Copies: map[string]string{"primary": dsn + options}},
		}}}
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			_, err := operator.canReachDatabase(t.Context(), "main", "primary")
			assert.ErrorContains(collector, err, expectedMessage)
		}, time.Minute, 10*time.Millisecond, options)
	}
}

func TestServerThatRefusesTLSIsNotUnreachable(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	probeDatabase := func(database, sslMode string) (bool, error) {
		dsn := strings.Replace(server.GetDSN(database), "sslmode=disable", "sslmode="+sslMode, 1)
		operator := &Operator{Config: &config.Config{Shards: []config.Shard{
			{Name: "main", Copies: map[string]string{"primary": dsn}},
		}}}
		return operator.canReachDatabase(t.Context(), "main", "primary")
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := probeDatabase("postgres", "require")
		assert.ErrorContains(collector, err, "refused TLS")
	}, time.Minute, 10*time.Millisecond)

	// With sslmode=prefer, the answer to the login without TLS decides.
	isReachable, err := probeDatabase("dropped", "prefer")
	require.NoError(t, err)
	require.False(t, isReachable)
}
