package memberapi

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/client"
)

func FuzzReadFileCall(f *testing.F) {
	f.Add([]byte(`{"preview_size":3}pre file`))
	f.Add([]byte(`{"preview_size":9}short`))
	f.Add([]byte(`{"name":"a"} {"name":"b"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		header, file, err := readFileCall(bytes.NewReader(body))
		if err != nil || len(body) > client.MaxFileSize {
			return
		}
		encodedHeader, hasSuffix := bytes.CutSuffix(body, append(file.Preview, file.Data...))
		if !hasSuffix || len(file.Preview) != int(header.PreviewSize) || len(bytes.TrimRight(encodedHeader, " \t\r\n")) != len(encodedHeader) {
			t.Errorf("the preview is %q and the file %q, expected all of %q after its header", file.Preview, file.Data, body)
		}
	})
}
