package report

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/version"
)

// Document is a signed report.
type Document struct {
	// Report is a Report. The signature covers its bytes without insignificant white space.
	Report json.RawMessage `json:"report"`
	// PublicKey and Signature are Ed25519 values in hexadecimal. Check requires that PublicKey is the trusted key.
	PublicKey string `json:"public_key"`
	Signature string `json:"signature"`
}

// DeriveSigningKey returns the migration's key for reports.
func DeriveSigningKey(identity *pki.Identity) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(identity.DeriveKey("report signature"))
}

// FormatPublicKey returns the public half of key in hexadecimal.
func FormatPublicKey(key ed25519.PrivateKey) string {
	return hex.EncodeToString(key.Public().(ed25519.PublicKey))
}

// ParsePublicKey is the inverse of FormatPublicKey.
func ParsePublicKey(text string) (ed25519.PublicKey, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key %q is not %d hexadecimal digits", text, 2*ed25519.PublicKeySize)
	}
	return key, nil
}

// EncodeJSON returns the Document of report.
func EncodeJSON(report Report, key ed25519.PrivateKey) ([]byte, error) {
	content, err := json.Marshal(report)
	if err != nil {
		return nil, err
	}
	document := Document{
		Report: content, PublicKey: FormatPublicKey(key), Signature: hex.EncodeToString(ed25519.Sign(key, content)),
	}
	encoded, err := json.MarshalIndent(document, "", "  ")
	return append(encoded, '\n'), err
}

// Check returns the report in the output of EncodeJSON or EncodeHTML, if publicKey signed it and its
// verdicts follow from its digests.
func Check(encoded []byte, publicKey ed25519.PublicKey) (report Report, err error) {
	if bytes.HasPrefix(encoded, []byte("<")) {
		if encoded, err = extractDocument(encoded, publicKey); err != nil {
			return report, err
		}
	}
	var document Document
	var content bytes.Buffer
	if err = json.Unmarshal(encoded, &document); err == nil {
		err = json.Compact(&content, document.Report)
	}
	if err != nil {
		return report, fmt.Errorf("decode the document: %w", err)
	}
	if err := checkSignature(publicKey, content.Bytes(), document.Signature); err != nil {
		return report, err
	}
	if err := checkEnvelope(encoded, document, publicKey); err != nil {
		return report, err
	}
	if err := json.Unmarshal(content.Bytes(), &report); err != nil {
		return report, fmt.Errorf("decode the report: %w", err)
	}
	if report.Version != formatVersion {
		return report, version.NewFormatError("the report", report.Version, formatVersion)
	}
	return report, report.checkVerdicts()
}

// checkEnvelope requires that encoded has nothing but the members of document. json.Unmarshal ignores other members,
// and takes the last of those whose names are equal without case, where another reader may show the first.
func checkEnvelope(encoded []byte, document Document, publicKey ed25519.PublicKey) error {
	document.PublicKey = hex.EncodeToString(publicKey)
	expected, err := json.Marshal(document)
	var actual bytes.Buffer
	if err = cmp.Or(err, json.Compact(&actual, encoded)); err == nil && !bytes.Equal(actual.Bytes(), expected) {
		return errors.New("the document was modified: it has content that the signature does not cover")
	}
	return err
}

func checkSignature(publicKey ed25519.PublicKey, content []byte, hexSignature string) error {
	if signature, err := hex.DecodeString(hexSignature); err != nil || !ed25519.Verify(publicKey, content, signature) {
		return errors.New("the signature is invalid: the report was modified, or another key signed it")
	}
	return nil
}
