// Package wasmtrim makes a WebAssembly module from Go's linker smaller, and cheaper for a browser to compile.
//
// The module behaves as before, except that its stack traces have no files and lines. The package accepts only what Go 1.26 writes,
// and fails on anything else. journal/web-app-cost.md has the gain of each step.
package wasmtrim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	moduleHeader             = "\x00asm\x01\x00\x00\x00"
	codeSection, dataSection = 10, 11
)

var errTruncated = errors.New("the module ends within an item")

// reader keeps its first error, after which it is empty and returns zeros.
type reader struct {
	data []byte
	err  error
}

func (r *reader) fail(err error) {
	if r.data = nil; r.err == nil {
		r.err = err
	}
}

func (r *reader) readBytes(size int) (taken []byte) {
	if size > len(r.data) {
		r.fail(errTruncated)
		return nil
	}
	taken, r.data = r.data[:size], r.data[size:]
	return taken
}

func (r *reader) readByte() byte {
	if taken := r.readBytes(1); taken != nil {
		return taken[0]
	}
	return 0
}

// readInteger reads the low 31 bits of a LEB128 number, which is the value of a signed one that is not negative.
func (r *reader) readInteger() (value int) {
	for shift := 0; ; shift += 7 {
		next := r.readByte()
		if value |= int(next&0x7f) << shift; next < 0x80 {
			return value & (1<<31 - 1)
		}
	}
}

func appendSized(output, contents []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(contents))), contents...)
}

// TrimModule returns the rewritten module.
func TrimModule(module []byte) ([]byte, error) {
	sections, hasHeader := bytes.CutPrefix(module, []byte(moduleHeader))
	if !hasHeader {
		return nil, errors.New("the input is not a WebAssembly module")
	}
	input, output := &reader{data: sections}, []byte(moduleHeader)
	for len(input.data) > 0 {
		id := input.readByte()
		section := &reader{data: input.readBytes(input.readInteger())}
		contents := section.data
		switch id {
		case codeSection:
			contents = rewriteCode(section)
		case dataSection:
			contents = rewriteData(section)
		}
		if section.err != nil {
			return nil, fmt.Errorf("section %d: %w", id, section.err)
		}
		output = appendSized(append(output, id), contents)
	}
	return output, input.err
}
