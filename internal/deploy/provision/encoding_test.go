package provision

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestKeyFilesAsEditorsSaveThem(t *testing.T) {
	for _, textEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		d, store := createNetwork(t, Shape{})
		config := testutil.RequireValue(LoadNodeConfig(d.GetNodeConfigPath("hop1-1")))
		for _, path := range []string{d.GetDescriptorPath(directory.Entry), d.GetIdentityKeyPath(directory.Entry), config.CertificateFile} {
			saved := testutil.RequireValue(textEncoding.NewEncoder().String(strings.ReplaceAll(readText(t, path), "\n", "\r\n")))
			testutil.RequireNoError(t, writeFile(path, []byte(saved)))
		}
		testutil.RequireNoError(t, d.verifyGenesis(store.Network))
		_, err := config.LoadFiles()
		testutil.RequireNoError(t, err)
	}
}
