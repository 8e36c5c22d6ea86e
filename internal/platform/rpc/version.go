package rpc

import (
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

// A scope ends the path of an endpoint whose two sides need the same version. The path on the wire then contains that
// version, so that a call between two versions fails with CodeUnsupported, whichever is the caller's.
const (
	// DigestScoped is for messages that contain digests.
	DigestScoped = "{digest}"
	// ProtocolScoped is for the first call of an operation that nodes of two releases must not perform together.
	ProtocolScoped = "{protocol}"
)

var scopeVersions = map[string]int{"digest": version.Digest, "protocol": version.Protocol}

// getWirePath omits version 1, as the first release did.
func getWirePath(path string, versions map[string]int) string {
	basePath, scope, _ := strings.Cut(strings.TrimSuffix(path, "}"), "{")
	if versions[scope] <= 1 {
		return basePath
	}
	return fmt.Sprintf("%s/%s-%d", basePath, scope, versions[scope])
}

func setProtocol(header http.Header) { header.Set(protocolHeader, strconv.Itoa(version.Protocol)) }

// checkProtocol refuses a peer that is too old. A peer that is too new refuses this node.
func checkProtocol(header http.Header, minProtocol int) error {
	// The first release sends no header.
	received, _ := strconv.Atoi(header.Get(protocolHeader))
	if peerProtocol := version.Resolve(received); peerProtocol < minProtocol {
		return Errorf(CodeUnsupported,
			"protocol version %d cannot be used with version %d, which needs at least %d; "+
				"upgrade one release at a time",
			peerProtocol, version.Protocol, minProtocol)
	}
	return nil
}

// checkResponse returns the error of a response that has no frames to read.
// ErrHTTPStatus reports a node that is running, but has rejected a call before its handler.
var ErrHTTPStatus = errors.New("HTTP status")

func checkResponse(path string, response *http.Response) error {
	switch response.StatusCode {
	case http.StatusOK:
		return checkProtocol(response.Header, version.MinProtocol)
	case http.StatusNotFound:
		return Errorf(
			CodeUnsupported,
			"it does not serve %s, because it has other roles or runs another release; see lagproof status", path,
		)
	default:
		explanation, _ := io.ReadAll(io.LimitReader(response.Body, maxExplanationSize))
		return fmt.Errorf("%s returned %w %s: %s",
			path, ErrHTTPStatus, response.Status, strings.TrimSpace(string(explanation)))
	}
}
