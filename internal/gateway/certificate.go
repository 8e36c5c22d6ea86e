package gateway

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"sync"
)

// alpnProtocol is required of a client that starts with TLS instead of an SSLRequest.
const alpnProtocol = "postgresql"

// certificateStore serves the certificate that its files currently hold.
type certificateStore struct {
	certificateFile, keyFile string

	mutex sync.Mutex
	// content is that of both files at the last attempt to load them.
	content     string
	certificate *tls.Certificate
}

// reload keeps the previous certificate after an error, because the two files are not replaced at once.
func (s *certificateStore) reload() (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	certificatePEM, err := os.ReadFile(s.certificateFile)
	if err != nil {
		return s.certificate, err
	}
	keyPEM, err := os.ReadFile(s.keyFile)
	content := string(certificatePEM) + string(keyPEM)
	if err != nil || s.certificate != nil && content == s.content {
		return s.certificate, err
	}
	s.content = content
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return s.certificate, fmt.Errorf("%s and %s: %w", s.certificateFile, s.keyFile, err)
	}
	s.certificate = &certificate
	return s.certificate, nil
}

// newTLSConfig returns the configuration of one connection.
func (s *certificateStore) newTLSConfig(logger *slog.Logger) *tls.Config {
	certificate, err := s.reload()
	if err != nil {
		logger.Warn("the gateway keeps its previous certificate", "error", err)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{*certificate},
		NextProtos: []string{alpnProtocol}, SessionTicketsDisabled: true,
	}
}
