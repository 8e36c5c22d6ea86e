package report_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/report"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

var (
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey  = signingKey.Public().(ed25519.PublicKey)
	encoders   = []func(report.Report, ed25519.PrivateKey) ([]byte, error){report.EncodeJSON, report.EncodeHTML}
)

func newReport() report.Report {
	checkpoint := digest.Checkpoint{
		Position: 9, Root: hashtree.Sum{Low: 1, Count: 424242}, IsComplete: true, IsConsistent: true,
	}
	shard := report.NewShard("shard0", verdict.Record{
		Position: 9, PrimarySite: "a", Sites: []string{"a", "b"},
		Checkpoints: map[string]digest.Checkpoint{"a": checkpoint, "b": checkpoint},
	}, []string{`public."<script>"`})
	return report.New(report.Scope{}, []report.Shard{shard})
}

func TestCheckAcceptsOnlyTheSignedReport(t *testing.T) {
	otherKey, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for _, encode := range encoders {
		encoded, err := encode(newReport(), signingKey)
		require.NoError(t, err)
		require.NotContains(t, string(encoded), "<script>")
		checked, err := report.Check(encoded, publicKey)
		require.NoError(t, err)
		require.Equal(t, verdict.Match, checked.Verdict)

		_, err = report.Check(bytes.Replace(encoded, []byte("424242"), []byte("424243"), 1), publicKey)
		require.ErrorContains(t, err, "signature is invalid")
		_, err = report.Check(encoded, otherKey)
		require.ErrorContains(t, err, "signature is invalid")
		_, err = report.Check(append(encoded, "<p>appended</p>"...), publicKey)
		require.Error(t, err)
	}
}

func TestCheckRejectsUnsignedContentBesideTheReport(t *testing.T) {
	encoded, err := report.EncodeJSON(newReport(), signingKey)
	require.NoError(t, err)
	for name, addition := range map[string]string{
		"the same name":         `"report": {"verdict": "edited"},`,
		"another letter case":   `"REPORT": {"verdict": "edited"},`,
		"another member":        `"note": "approved",`,
		"a repeated public key": `"public_key": "00",`,
	} {
		_, err := report.Check(append([]byte("{"+addition), encoded[1:]...), publicKey)
		require.ErrorContains(t, err, "the signature does not cover", name)
	}
	_, err = report.Check(bytes.Replace(encoded, []byte(report.FormatPublicKey(signingKey)), []byte("00"), 1), publicKey)
	require.ErrorContains(t, err, "the signature does not cover")
	_, err = report.Check(bytes.ReplaceAll(encoded, []byte("\n"), []byte("\r\n\t")), publicKey)
	require.NoError(t, err)
}

func TestCheckRejectsASignedMatchOfDifferentRoots(t *testing.T) {
	wrong := newReport()
	wrong.Shards[0].Copies[1].Root = "other"
	encoded, err := report.EncodeJSON(wrong, signingKey)
	require.NoError(t, err)
	_, err = report.Check(encoded, publicKey)
	require.ErrorContains(t, err, "its digests give mismatch")
}

func FuzzCheck(f *testing.F) {
	for _, encode := range encoders {
		encoded, err := encode(newReport(), signingKey)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if checked, err := report.Check(encoded, publicKey); err == nil {
			require.Equal(t, newReport().Shards, checked.Shards)
		}
	})
}
