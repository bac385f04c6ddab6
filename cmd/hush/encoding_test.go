package main

import (
	"os"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// newSaveCommand returns a command that encodes the file in its argument.
func newSaveCommand(fileEncoding encoding.Encoding) func(*testscript.TestScript, bool, []string) {
	return func(script *testscript.TestScript, _ bool, arguments []string) {
		encoded, err := fileEncoding.NewEncoder().String(script.ReadFile(arguments[0]))
		script.Check(err)
		script.Check(os.WriteFile(script.MkAbs(arguments[0]), []byte(encoded), 0o600))
	}
}

// These encode a file as Windows PowerShell's > and Set-Content do.
var (
	saveAsUTF16       = newSaveCommand(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM))
	saveAsWindows1252 = newSaveCommand(charmap.Windows1252)
)
