package report

import (
	"bytes"
	"crypto/ed25519"
	_ "embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"regexp"
)

//go:embed report.html
var pageSource string

// A page ends with two comments: its Document in base64, and the signature of every preceding byte.
var trailerPattern = regexp.MustCompile(
	`<!-- lagproof-document ([A-Za-z0-9+/=]+) -->\n(<!-- lagproof-signature ([0-9a-f]+) -->\n)$`,
)

// EncodeHTML returns report as a self-contained page, whose visible text is signed too.
func EncodeHTML(report Report, key ed25519.PrivateKey) ([]byte, error) {
	document, err := EncodeJSON(report, key)
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	content := struct {
		Report
		PublicKey string
	}{report, FormatPublicKey(key)}
	if err := template.Must(template.New("report").Parse(pageSource)).Execute(&page, content); err != nil {
		return nil, err
	}
	fmt.Fprintf(&page, "<!-- lagproof-document %s -->\n", base64.StdEncoding.EncodeToString(document))
	fmt.Fprintf(&page, "<!-- lagproof-signature %x -->\n", ed25519.Sign(key, page.Bytes()))
	return page.Bytes(), nil
}

func extractDocument(page []byte, publicKey ed25519.PublicKey) ([]byte, error) {
	trailer := trailerPattern.FindSubmatch(page)
	if trailer == nil {
		return nil, errors.New("the page does not end with a signature")
	}
	if err := checkSignature(publicKey, page[:len(page)-len(trailer[2])], string(trailer[3])); err != nil {
		return nil, err
	}
	return base64.StdEncoding.AppendDecode(nil, trailer[1])
}
