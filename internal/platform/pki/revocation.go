package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	// revocationsFileName maps the name of each certificate that was issued after the first ones to its generation.
	// A certificate has its generation as a suffix of its common name, or else generation 0. A certificate is
	// revoked only by a higher generation, so a host with an outdated file still accepts the new one.
	revocationsFileName      = "_revocations.json"
	revocationsFormatVersion = 1
	// generationSeparator occurs in no node name.
	generationSeparator = "#"
	// listedGenerationCount is the number of generations of each name that ListValidCommonNames returns.
	listedGenerationCount = 100
	// revocationCheckInterval bounds how long a request continues after the revocation of its client's certificate.
	revocationCheckInterval = time.Second
)

var errRevoked = errors.New("revoked")

func formatCommonName(name string, generation int) string {
	if generation == 0 {
		return name
	}
	return name + generationSeparator + strconv.Itoa(generation)
}

func loadGenerations(directory string) (map[string]int, error) {
	generations := map[string]int{}
	path := filepath.Join(directory, revocationsFileName)
	if _, err := statefile.Load(path, revocationsFormatVersion, &generations); err != nil {
		return nil, fmt.Errorf("read the revoked certificates: %w", err)
	}
	return generations, nil
}

// revokeCertificates revokes every existing certificate called name, and returns the common name of the next.
func revokeCertificates(directory, name string) (string, error) {
	generations, err := loadGenerations(directory)
	if err != nil {
		return "", err
	}
	generations[name]++
	err = statefile.Save(filepath.Join(directory, revocationsFileName), revocationsFormatVersion, generations)
	return formatCommonName(name, generations[name]), err
}

// ListValidCommonNames returns the common names of the certificates called names that are not revoked, including those
// of the next reissues. It serves a TLS client that accepts a list of common names, but no verification function.
func (i *Identity) ListValidCommonNames(names []string) ([]string, error) {
	generations, err := loadGenerations(filepath.Dir(i.AuthorityFile))
	if err != nil {
		return nil, err
	}
	var commonNames []string
	for _, name := range names {
		for offset := range listedGenerationCount {
			commonNames = append(commonNames, formatCommonName(name, generations[name]+offset))
		}
	}
	return commonNames, nil
}

// checkRevocation reads the file on each call, so that a revocation needs no restart.
func (i *Identity) checkRevocation(connection *tls.ConnectionState) error {
	if connection == nil || len(connection.PeerCertificates) == 0 {
		return errors.New("the peer presented no certificate")
	}
	generations, err := loadGenerations(filepath.Dir(i.AuthorityFile))
	if err != nil {
		return err
	}
	name, suffix, _ := strings.Cut(connection.PeerCertificates[0].Subject.CommonName, generationSeparator)
	if generation, _ := strconv.Atoi(suffix); generation < generations[name] {
		return fmt.Errorf("the certificate of %s was %w when it was reissued; "+
			"install the new one and restart its node", name, errRevoked)
	}
	return nil
}

// RefuseRevoked returns handler for the clients whose certificate is not revoked. It checks each request, also while
// it runs, because a stream can outlast its certificate. It never answers 403, which etcd takes for the client's removal.
func (i *Identity) RefuseRevoked(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := i.checkRevocation(request.TLS); err != nil {
			http.Error(response, err.Error(), http.StatusUnauthorized)
			return
		}
		ctx, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		defer time.AfterFunc(revocationCheckInterval, func() { cancel(i.waitForRevocation(ctx, request.TLS)) }).Stop()
		handler.ServeHTTP(response, request.WithContext(ctx))
		if errors.Is(context.Cause(ctx), errRevoked) {
			// The client must not take the response for a complete one.
			panic(http.ErrAbortHandler)
		}
	})
}

// waitForRevocation returns when ctx ends or the certificate is revoked. It ignores a file that cannot be read.
func (i *Identity) waitForRevocation(ctx context.Context, connection *tls.ConnectionState) error {
	for {
		if err := i.checkRevocation(connection); errors.Is(err, errRevoked) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(revocationCheckInterval):
		}
	}
}
