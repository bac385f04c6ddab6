package main

import (
	"os"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding/unicode"
)

// saveAsUTF16 implements "save-utf16 FILE", which encodes a file as Windows PowerShell's > does.
func saveAsUTF16(script *testscript.TestScript, _ bool, arguments []string) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(script.ReadFile(arguments[0]))
	script.Check(err)
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), []byte(encoded), 0o600))
}
