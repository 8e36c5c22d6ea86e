package rpc

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/platform/version"
)

// protocolHeader has the sender's version.Protocol, in requests and responses.
const protocolHeader = "Lagproof-Protocol"

const maxExplanationSize = 1024

var (
	// ErrHTTPStatus reports a node that is running, but has rejected a call before its handler.
	ErrHTTPStatus = errors.New("HTTP status")
	// ErrOtherProtocol is the ErrHTTPStatus of a node with another version.Protocol. Like a network failure it has no
	// Code, so a caller draws no conclusion from it and tries again.
	ErrOtherProtocol = errors.New("nodes of different protocol versions wait for each other; finish the upgrade")

	ownProtocol = strconv.Itoa(version.Protocol)
)

// getWirePath puts the protocol version into path, so that no handler of another version can run.
func getWirePath(path string) string { return "/protocol-" + ownProtocol + path }

func setProtocol(header http.Header) { header.Set(protocolHeader, ownProtocol) }

// refuseUnknownPath answers a call that matches no handler. A caller of another version must not get StatusNotFound,
// which versions 2 and 3 take for an older node whose answer they can do without.
func refuseUnknownPath(response http.ResponseWriter, request *http.Request) {
	setProtocol(response.Header())
	if request.Header.Get(protocolHeader) == ownProtocol {
		http.NotFound(response, request)
		return
	}
	http.Error(response, fmt.Sprintf("it has protocol version %s: %v", ownProtocol, ErrOtherProtocol),
		http.StatusUpgradeRequired)
}

// checkResponse returns the error of a response that has no frames to read.
func checkResponse(path string, response *http.Response) error {
	peerProtocol := response.Header.Get(protocolHeader)
	switch status := response.StatusCode; {
	case status == http.StatusOK:
		return nil
	case status == http.StatusNotFound && peerProtocol == ownProtocol:
		return Errorf(CodeUnsupported, "it does not serve %s, because it has other roles; see lagproof status", path)
	case status == http.StatusNotFound, status == http.StatusUpgradeRequired:
		// Versions 1 to 3 answer an unknown path without protocolHeader.
		return fmt.Errorf("it has protocol version %s, not %s (%w %d): %w",
			cmp.Or(peerProtocol, "3 or lower"), ownProtocol, ErrHTTPStatus, status, ErrOtherProtocol)
	default:
		explanation, _ := io.ReadAll(io.LimitReader(response.Body, maxExplanationSize))
		return fmt.Errorf("%s returned %w %s: %s",
			path, ErrHTTPStatus, response.Status, strings.TrimSpace(string(explanation)))
	}
}
