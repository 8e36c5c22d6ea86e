package rpc

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallerOfAnotherProtocolIsRefusedBeforeAnyHandler(t *testing.T) {
	server := NewServer(nil)
	Endpoint[Empty, Empty]("/status").Handle(server, nil)
	for protocol, path := range map[string]string{"": "/status", "3": "/status", "99": "/protocol-99/status"} {
		request, response := httptest.NewRequest(http.MethodPost, path, nil), httptest.NewRecorder()
		request.Header.Set(protocolHeader, protocol)
		server.mux.ServeHTTP(response, request)
		require.Equal(t, http.StatusUpgradeRequired, response.Code, path)
		require.Contains(t, response.Body.String(), "finish the upgrade", path)
	}
}

func TestResponseOfAnotherProtocolHasNoCode(t *testing.T) {
	for expectedText, response := range map[string]*http.Response{
		"protocol version 3 or lower": {StatusCode: http.StatusNotFound},
		"protocol version 99":         {StatusCode: http.StatusUpgradeRequired, Header: http.Header{protocolHeader: {"99"}}},
	} {
		err := checkResponse("/status", response)
		require.ErrorIs(t, err, ErrOtherProtocol)
		require.ErrorIs(t, err, ErrHTTPStatus)
		require.ErrorContains(t, err, expectedText)
		require.Empty(t, GetCode(err))
	}
}
