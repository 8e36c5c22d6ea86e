package rpc

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/version"
)

// protocolHeader has the sender's version.Protocol, in requests and responses.
const protocolHeader = "Lagproof-Protocol"

const maxExplanationSize = 1024

// DigestScoped ends the path of each endpoint whose messages contain digests. The path on the wire then depends on
// version.Digest, so that a call between two digest versions fails with CodeUnsupported, whichever is the caller's.
const DigestScoped = "{digest}"

func getWirePath(path string, digestVersion int) string {
	basePath, isScoped := strings.CutSuffix(path, DigestScoped)
	if !isScoped || digestVersion == 1 {
		return basePath
	}
	return fmt.Sprintf("%s/digest-%d", basePath, digestVersion)
}

func setProtocol(header http.Header) { header.Set(protocolHeader, strconv.Itoa(version.Protocol)) }

// checkProtocol refuses a peer that is too old. A peer that is too new refuses this node.
func checkProtocol(header http.Header, minProtocol int) error {
	// The first release sends no header.
	received, _ := strconv.Atoi(header.Get(protocolHeader))
	if peerProtocol := version.Resolve(received); peerProtocol < minProtocol {
		return Errorf(CodeUnsupported, "protocol version %d cannot be used with version %d, which needs at least %d; upgrade one release at a time",
			peerProtocol, version.Protocol, minProtocol)
	}
	return nil
}

// checkResponse returns the error of a response that has no frames to read.
func checkResponse(path string, response *http.Response) error {
	switch response.StatusCode {
	case http.StatusOK:
		return checkProtocol(response.Header, version.MinProtocol)
	case http.StatusNotFound:
		return Errorf(CodeUnsupported, "it does not serve %s, because it has other roles or runs another release; see lagproof status", path)
	default:
		explanation, _ := io.ReadAll(io.LimitReader(response.Body, maxExplanationSize))
		return fmt.Errorf("%s returned HTTP status %s: %s", path, response.Status, strings.TrimSpace(string(explanation)))
	}
}
