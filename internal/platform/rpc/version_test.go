package rpc

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScopedPathIsThatOfTheFirstReleaseOnlyForVersion1(t *testing.T) {
	versions := map[string]int{"digest": 1, "protocol": 2}
	require.Equal(t, "/localize/keys", getWirePath("/localize/keys"+DigestScoped, versions))
	require.Equal(t, "/cutover/prepare/protocol-2", getWirePath("/cutover/prepare"+ProtocolScoped, versions))
	require.Equal(t, "/status", getWirePath("/status", versions))
}

func TestPeerBelowMinProtocolIsRefused(t *testing.T) {
	header := http.Header{}
	require.NoError(t, checkProtocol(header, 1))
	require.Equal(t, CodeUnsupported, GetCode(checkProtocol(header, 2)))
	setProtocol(header)
	require.NoError(t, checkProtocol(header, 2))
}
