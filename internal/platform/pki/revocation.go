package pki

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	// revocationsFileName maps the name of each certificate that was issued after the first ones to its generation.
	// A certificate has its generation as the serial number of its subject, or else generation 0. A certificate is
	// revoked only by a higher generation, so a host with an outdated file still accepts the new one.
	revocationsFileName      = "_revocations.json"
	revocationsFormatVersion = 1
)

func loadGenerations(directory string) (map[string]int, error) {
	generations := map[string]int{}
	_, err := statefile.Load(filepath.Join(directory, revocationsFileName), revocationsFormatVersion, &generations)
	return generations, err
}

// revokeCertificates revokes every existing certificate called name, and returns the generation of the next.
func revokeCertificates(directory, name string) (string, error) {
	generations, err := loadGenerations(directory)
	if err != nil {
		return "", err
	}
	generations[name]++
	return strconv.Itoa(generations[name]), statefile.Save(filepath.Join(directory, revocationsFileName), revocationsFormatVersion, generations)
}

// checkRevocation reads the file on each call, so that a revocation needs no restart.
func (i *Identity) checkRevocation(connection *tls.ConnectionState) error {
	if connection == nil || len(connection.PeerCertificates) == 0 {
		return errors.New("the peer presented no certificate")
	}
	generations, err := loadGenerations(filepath.Dir(i.AuthorityFile))
	if err != nil {
		return fmt.Errorf("read the revoked certificates: %w", err)
	}
	subject := connection.PeerCertificates[0].Subject
	if generation, _ := strconv.Atoi(subject.SerialNumber); generation < generations[subject.CommonName] {
		return fmt.Errorf("the certificate of %s was revoked when it was reissued; install the new one and restart its node", subject.CommonName)
	}
	return nil
}

// RefuseRevoked returns handler for the clients whose certificate is not revoked. It checks each request, because a
// connection can outlast its certificate.
func (i *Identity) RefuseRevoked(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := i.checkRevocation(request.TLS); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(response, request)
	})
}
