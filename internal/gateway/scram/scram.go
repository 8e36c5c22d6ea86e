// Package scram implements both sides of SCRAM-SHA-256 (RFC 5802, RFC 7677) as PostgreSQL uses it.
//
// Unlike general SCRAM libraries, the server side returns the ClientKey that the client's proof reveals,
// and the client side can log in with that key. The gateway therefore opens server connections under
// each client's own role without knowing or storing a password.
package scram

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/text/secure/precis"
	"golang.org/x/text/unicode/norm"
)

// SASL mechanism names.
const (
	Mechanism     = "SCRAM-SHA-256"
	MechanismPlus = "SCRAM-SHA-256-PLUS"
)

const (
	defaultIterationCount = 4096
	saltSize              = 16
)

var (
	// ErrAuthentication reports a proof or signature that does not match.
	ErrAuthentication = errors.New("SCRAM authentication failed")
	// ErrMalformed reports a message or verifier with invalid syntax.
	ErrMalformed = errors.New("malformed SCRAM data")
)

// Key is a SHA-256 digest or HMAC.
type Key [sha256.Size]byte

// Keys are sufficient to log in to any server that stores the matching Verifier.
type Keys struct {
	ClientKey Key
	ServerKey Key
}

// Verifier is the content of pg_authid.rolpassword.
type Verifier struct {
	IterationCount int
	Salt           []byte
	StoredKey      Key
	ServerKey      Key
}

// NewMockVerifier returns a verifier that no password matches. Its salt is a function of secret and role,
// so that a client cannot distinguish an unknown role from a wrong password.
func NewMockVerifier(secret, role string) Verifier {
	salt := computeHMAC([]byte(secret), role)
	return Verifier{IterationCount: defaultIterationCount, Salt: salt[:saltSize]}
}

// ParseVerifier parses "SCRAM-SHA-256$iterations:salt$StoredKey:ServerKey".
func ParseVerifier(text string) (Verifier, error) {
	fields := strings.Split(strings.ReplaceAll(text, "$", ":"), ":")
	if len(fields) != 5 || fields[0] != Mechanism {
		return Verifier{}, fmt.Errorf("%w: not a %s verifier", ErrMalformed, Mechanism)
	}
	salt, iterationCount, saltErr := parseSalt(fields[2], fields[1])
	storedKey, storedErr := decodeKey(fields[3])
	serverKey, serverErr := decodeKey(fields[4])
	return Verifier{iterationCount, salt, storedKey, serverKey}, errors.Join(saltErr, storedErr, serverErr)
}

// DeriveKeys computes the keys of password.
func DeriveKeys(password string, salt []byte, iterationCount int) (Keys, error) {
	// PostgreSQL uses a password that SASLprep rejects unchanged. SASLprep normalizes to NFKC, and OpaqueString only to
	// NFC.
	if normalized, err := precis.OpaqueString.String(norm.NFKC.String(password)); err == nil {
		password = normalized
	}
	saltedPassword, err := pbkdf2.Key(sha256.New, password, salt, iterationCount, sha256.Size)
	if err != nil {
		return Keys{}, fmt.Errorf("derive SCRAM keys: %w", err)
	}
	return Keys{computeHMAC(saltedPassword, "Client Key"), computeHMAC(saltedPassword, "Server Key")}, nil
}

func computeHMAC(key []byte, message string) Key {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return Key(mac.Sum(nil))
}

// applySignature converts a ClientKey to a ClientProof, and the reverse.
func applySignature(value, storedKey Key, transcript string) Key {
	signature := computeHMAC(storedKey[:], transcript)
	subtle.XORBytes(value[:], value[:], signature[:])
	return value
}

func formatServerFinal(serverKey Key, transcript string) string {
	signature := computeHMAC(serverKey[:], transcript)
	return "v=" + encodeBase64(signature[:])
}

func encodeBase64(data []byte) string { return base64.StdEncoding.EncodeToString(data) }

func decodeKey(text string) (Key, error) {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(data) != sha256.Size {
		return Key{}, fmt.Errorf("%w: expected %d bytes in base64", ErrMalformed, sha256.Size)
	}
	return Key(data), nil
}

func parseSalt(saltText, iterationText string) (salt []byte, iterationCount int, err error) {
	salt, saltErr := base64.StdEncoding.DecodeString(saltText)
	iterationCount, countErr := strconv.Atoi(iterationText)
	if saltErr != nil || countErr != nil || iterationCount < 1 {
		return nil, 0, fmt.Errorf("%w: invalid salt or iteration count", ErrMalformed)
	}
	return salt, iterationCount, nil
}

// parseAttributes returns the values of the leading attributes of message, one for each letter of names.
func parseAttributes(message, names string) ([]string, error) {
	values := strings.Split(message, ",")
	for index, name := range names {
		if index >= len(values) || !strings.HasPrefix(values[index], string(name)+"=") {
			return nil, fmt.Errorf("%w: attribute %q is missing", ErrMalformed, name)
		}
		values[index] = values[index][2:]
	}
	return values, nil
}

// String returns the form that ParseVerifier and ALTER ROLE ... PASSWORD accept.
func (v Verifier) String() string {
	return fmt.Sprintf("%s$%d:%s$%s:%s",
		Mechanism, v.IterationCount, encodeBase64(v.Salt), encodeBase64(v.StoredKey[:]), encodeBase64(v.ServerKey[:]))
}
