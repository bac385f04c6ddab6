package reportfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func FuzzReadReport(f *testing.F) {
	f.Add([]byte("\xff\xfe{"))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _, _ = readReport(bytes.NewReader(body))
		report := append([]byte{1}, body[:min(len(body), MaxSize/2)]...)
		proof := testutil.RequireValue(json.Marshal(client.ReportProof{Report: report}))
		utf16Proof := testutil.RequireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(proof))
		for _, file := range [][]byte{report, proof, utf16Proof, []byte("\ufeff\r\n" + string(proof))} {
			if actual, _, err := readReport(bytes.NewReader(file)); !bytes.Equal(actual, report) || err != nil {
				t.Errorf("readReport(%q) = %q, %v; expected %q", file, actual, err, report)
			}
		}
		if _, _, err := readReport(strings.NewReader(string(proof[:len(proof)-1]))); !errors.Is(err, ErrNotProof) {
			t.Errorf("a truncated proof gave %v, expected ErrNotProof", err)
		}
	})
}

func TestProofWithAnUnknownFieldOrTrailingDataIsRefused(t *testing.T) {
	proof := string(testutil.RequireValue(json.Marshal(client.ReportProof{Report: []byte{1}, Answer: []byte{1}})))
	testutil.RequireValue(ParseProof(proof))
	for _, altered := range []string{strings.Replace(proof, "answer", "answes", 1), proof + "{}"} {
		if _, err := ParseProof(altered); !errors.Is(err, ErrNotProof) {
			t.Errorf("ParseProof(%q) gave %v, expected ErrNotProof", altered, err)
		}
	}
}
