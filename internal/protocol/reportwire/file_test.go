package reportwire

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func FuzzParseFile(f *testing.F) {
	f.Add([]byte("\x01report"))
	f.Add(EncodeFile([]byte("\x01report"), &hushpb.ReportAttachments{KeysId: 7}))
	f.Fuzz(func(t *testing.T, file []byte) {
		if report, attachments := ParseFile(file); !bytes.HasSuffix(file, report) || attachments == nil && len(report) != len(file) {
			t.Fatalf("the report of file %x is %x", file, report)
		}
		if report, attachments := ParseFile(EncodeFile(file, &hushpb.ReportAttachments{KeysId: 7})); !bytes.Equal(report, file) || attachments.GetKeysId() != 7 {
			t.Fatalf("report %x was decoded as %x, with the attachments %v", file, report, attachments)
		}
	})
}
