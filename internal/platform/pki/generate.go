package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

// validityYears extends both ways from creation, so that a clock jump does not disconnect the cluster.
const validityYears = 10

// HasSecrets reports whether directory holds secrets of a migration.
func HasSecrets(directory string) bool {
	authorityPath, _ := getPaths(directory, authorityName)
	return !isMissing(authorityPath) || !isMissing(filepath.Join(directory, secretFileName))
}

// Generate creates the secrets that directory lacks for the operator and nodes. It never replaces one, and
// needs the authority's key only if a certificate is missing. A new certificate revokes any earlier one of its name.
func Generate(directory string, nodes []config.Node) error {
	if err := checkSharedSecrets(directory); err != nil {
		return err
	}
	isFirstIssue := !HasSecrets(directory)
	if secretPath := filepath.Join(directory, secretFileName); isMissing(secretPath) {
		secret := make([]byte, secretSize)
		rand.Read(secret)
		if err := statefile.WriteAtomically(secretPath, []byte(hex.EncodeToString(secret)+"\n")); err != nil {
			return err
		}
	}
	authorityTemplate := newTemplate("lagproof certificate authority")
	authorityTemplate.IsCA, authorityTemplate.KeyUsage = true, x509.KeyUsageCertSign
	if err := issueIfMissing(directory, authorityName, authorityTemplate, true); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := issueIfMissing(directory, node.Name, newNodeTemplate(node), isFirstIssue); err != nil {
			return err
		}
	}
	return issueIfMissing(directory, OperatorName, newTemplate(OperatorName), isFirstIssue)
}

// checkSharedSecrets refuses a directory that has lost a file on which the others depend, because a new one
// would belong to another migration. Generate writes the operator's certificate last.
func checkSharedSecrets(directory string) error {
	authorityPath, _ := getPaths(directory, authorityName)
	operatorPath, _ := getPaths(directory, OperatorName)
	for _, pair := range [][2]string{
		{filepath.Join(directory, secretFileName), authorityPath}, {authorityPath, operatorPath},
	} {
		if isMissing(pair[0]) && !isMissing(pair[1]) {
			return fmt.Errorf(
				"%s is missing and must not change during a migration; restore it from another host or a backup",
				pair[0],
			)
		}
	}
	return nil
}

func newTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().AddDate(-validityYears, 0, 0),
		NotAfter:              time.Now().AddDate(validityYears, 0, 0),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
}

// newNodeTemplate names every host at which the node can be dialled.
func newNodeTemplate(node config.Node) *x509.Certificate {
	hosts := []string{"localhost", "127.0.0.1"}
	for _, address := range []string{
		node.Address, node.GatewayAddress, node.ReadAddress, node.EtcdPeerAddress, node.EtcdAdvertisedPeerAddress,
	} {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	template := newTemplate(node.Name)
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// issueIfMissing signs template with the key of the authority, whose own certificate is self-signed.
func issueIfMissing(directory, name string, template *x509.Certificate, isFirstIssue bool) error {
	certificatePath, keyPath := getPaths(directory, name)
	if !isMissing(certificatePath) {
		return nil
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	authority := tls.Certificate{Leaf: template, PrivateKey: key}
	if !template.IsCA {
		if authority, err = tls.LoadX509KeyPair(getPaths(directory, authorityName)); err != nil {
			return fmt.Errorf("load the certificate authority to issue %s: %w", certificatePath, err)
		}
	}
	if !isFirstIssue {
		if template.Subject.CommonName, err = revokeCertificates(directory, name); err != nil {
			return fmt.Errorf("revoke the earlier certificates of %s: %w", name, err)
		}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf,
		key.Public(), authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("issue certificate for %s: %w", name, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := statefile.WriteAtomically(
		keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	); err != nil {
		return err
	}
	return statefile.WriteAtomically(certificatePath,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist)
}
