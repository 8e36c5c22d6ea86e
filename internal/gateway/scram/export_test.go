package scram

import (
	"crypto/rand"
	"crypto/sha256"
)

// NewVerifier returns a verifier of password with a random salt.
func NewVerifier(password string) (Verifier, error) {
	salt := []byte(rand.Text()[:saltSize])
	keys, err := DeriveKeys(password, salt, defaultIterationCount)
	return Verifier{defaultIterationCount, salt, sha256.Sum256(keys.ClientKey[:]), keys.ServerKey}, err
}
