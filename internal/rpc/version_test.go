package rpc

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestScopedPathIsThatOfTheFirstReleaseOnlyForDigestVersion1(t *testing.T) {
	require.Equal(t, "/localize/keys", getWirePath("/localize/keys"+DigestScoped, 1))
	require.Equal(t, "/localize/keys/digest-2", getWirePath("/localize/keys"+DigestScoped, 2))
	require.Equal(t, "/status", getWirePath("/status", 2))
}

func TestPeerBelowMinProtocolIsRefused(t *testing.T) {
	header := http.Header{}
	require.NoError(t, checkProtocol(header, 1))
	require.Equal(t, CodeUnsupported, GetCode(checkProtocol(header, 2)))
	setProtocol(header)
	require.NoError(t, checkProtocol(header, 2))
}
