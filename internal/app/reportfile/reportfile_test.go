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
		_, _ = readReport(bytes.NewReader(body))
		report := append([]byte{1}, body[:min(len(body), MaxSize/2)]...)
		proof := testutil.RequireValue(json.Marshal(client.ReportProof{Report: report}))
		utf16Proof := testutil.RequireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(proof))
		for _, file := range [][]byte{report, proof, utf16Proof, []byte("\ufeff\r\n" + string(proof))} {
			if actual, err := readReport(bytes.NewReader(file)); !bytes.Equal(actual, report) || err != nil {
				t.Errorf("readReport(%q) = %q, %v; expected %q", file, actual, err, report)
			}
		}
		if _, err := readReport(strings.NewReader(string(proof[:len(proof)-1]))); !errors.Is(err, ErrNotProof) {
			t.Errorf("a truncated proof gave %v, expected ErrNotProof", err)
		}
	})
}
