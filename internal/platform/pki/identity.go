// Package pki creates and loads the secrets of a migration: a certificate
// authority, one certificate per node, the operator's certificate and the
// migration secret from which other keys are derived.
package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// OperatorName is the identity of the command line. It is not a valid node name.
const OperatorName = "_operator"

const (
	authorityName  = "_ca"
	secretFileName = "_migration.key"
	secretSize     = 32
)

// Identity holds the credentials of one node or of the operator.
type Identity struct {
	Name string
	// AuthorityFile, CertificateFile and KeyFile are PEM files, for libraries that take paths.
	AuthorityFile, CertificateFile, KeyFile string

	certificate tls.Certificate
	authorities *x509.CertPool
	secret      []byte
}

// Load reads the identity called name from the secrets directory.
func Load(directory, name string) (*Identity, error) {
	identity := &Identity{Name: name, authorities: x509.NewCertPool()}
	identity.AuthorityFile, _ = getPaths(directory, authorityName)
	identity.CertificateFile, identity.KeyFile = getPaths(directory, name)

	var err error
	if identity.certificate, err = tls.LoadX509KeyPair(identity.CertificateFile, identity.KeyFile); err != nil {
		return nil, fmt.Errorf("load certificate (lagproof init --certificates-only creates missing ones): %w", err)
	}
	authority, err := os.ReadFile(identity.AuthorityFile)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	if !identity.authorities.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no PEM certificate", identity.AuthorityFile)
	}
	secretPath := filepath.Join(directory, secretFileName)
	encodedSecret, err := os.ReadFile(secretPath)
	if err != nil {
		return nil, fmt.Errorf("load migration secret: %w", err)
	}
	identity.secret, err = hex.DecodeString(strings.TrimSpace(string(encodedSecret)))
	if err != nil || len(identity.secret) != secretSize {
		return nil, fmt.Errorf("%s does not hold %d hexadecimal bytes", secretPath, secretSize)
	}
	return identity, nil
}

// DeriveKey returns a 32-byte key that is the same on every node and independent for each purpose.
func (i *Identity) DeriveKey(purpose string) []byte {
	mac := hmac.New(sha256.New, i.secret)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// NewServerTLS returns a configuration that requires a client certificate of this migration. The server
// must also use RefuseRevoked.
func (i *Identity) NewServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.certificate},
		ClientCAs:    i.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// NewClientTLS returns a configuration that trusts only servers of this migration.
func (i *Identity) NewClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{i.certificate},
		RootCAs:          i.authorities,
		VerifyConnection: func(connection tls.ConnectionState) error { return i.checkRevocation(&connection) },
	}
}

func getPaths(directory, name string) (certificatePath, keyPath string) {
	return filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key")
}
