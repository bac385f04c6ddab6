package main

import (
	"bytes"
	"image"
	"image/jpeg"
	"os"
	"slices"
	"strconv"

	"github.com/rogpeppe/go-internal/testscript"
)

// savePhoto implements "save-photo FILE HEIGHT COMMENT", which writes a JPEG with that metadata.
func savePhoto(script *testscript.TestScript, _ bool, arguments []string) {
	height, err := strconv.Atoi(arguments[1])
	script.Check(err)
	var encoded bytes.Buffer
	script.Check(jpeg.Encode(&encoded, image.NewGray(image.Rect(0, 0, 640, height)), nil))
	comment := append([]byte{0xff, 0xfe, 0, byte(2 + len(arguments[2]))}, arguments[2]...)
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), slices.Concat(encoded.Bytes()[:2], comment, encoded.Bytes()[2:]), 0o600))
}

// saveZeros implements "save-zeros FILE SIZE".
func saveZeros(script *testscript.TestScript, _ bool, arguments []string) {
	size, err := strconv.Atoi(arguments[1])
	script.Check(err)
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), make([]byte, size), 0o600))
}
