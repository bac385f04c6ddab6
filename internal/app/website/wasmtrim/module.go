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
	"slices"
)

const (
	moduleHeader                                                            = "\x00asm\x01\x00\x00\x00"
	importSection, functionSection, globalSection, codeSection, dataSection = 2, 3, 6, 10, 11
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

// appendItems adds encoded items to a section that is one vector.
func appendItems(section []byte, items [][]byte) []byte {
	r := &reader{data: section}
	count := r.readInteger() + len(items)
	return slices.Concat(binary.AppendUvarint(nil, uint64(count)), r.data, slices.Concat(items...))
}

func countItems(section []byte) int { return (&reader{data: section}).readInteger() }

// checkImports requires that each is a function.
func checkImports(section *reader) {
	for count := section.readInteger(); count > 0 && section.err == nil; count-- {
		_, _ = section.readBytes(section.readInteger()), section.readBytes(section.readInteger())
		if kind, _ := section.readByte(), section.readInteger(); kind != 0 {
			section.fail(fmt.Errorf("an import has the kind %d, expected a function", kind))
		}
	}
}

// TrimModule returns the rewritten module.
func TrimModule(module []byte) ([]byte, error) { return trimModule(module, defaultPartSize) }

func trimModule(module []byte, partSize int) ([]byte, error) {
	encoded, hasHeader := bytes.CutPrefix(module, []byte(moduleHeader))
	if !hasHeader {
		return nil, errors.New("the input is not a WebAssembly module")
	}
	var ids []byte
	var sections [][]byte
	findSection := func(id byte) []byte {
		if index := bytes.IndexByte(ids, id); index >= 0 {
			return sections[index]
		}
		return nil
	}
	input, added := &reader{data: encoded}, &splitter{partSize: partSize}
	for len(input.data) > 0 {
		id := input.readByte()
		section := &reader{data: input.readBytes(input.readInteger())}
		contents := section.data
		switch id {
		case importSection:
			checkImports(section)
		case codeSection: // It follows the sections that it needs.
			added.functionCount = countItems(findSection(importSection)) + countItems(findSection(functionSection))
			added.globalCount = countItems(findSection(globalSection))
			contents = rewriteCode(section, &reader{data: findSection(functionSection)}, added)
		case dataSection:
			contents = rewriteData(section)
		}
		if section.err != nil {
			return nil, fmt.Errorf("section %d: %w", id, section.err)
		}
		ids, sections = append(ids, id), append(sections, contents)
	}
	output := []byte(moduleHeader)
	addedItems := map[byte][][]byte{functionSection: added.typeIndexes, globalSection: added.globals, codeSection: added.bodies}
	for index, contents := range sections {
		if items := addedItems[ids[index]]; len(items) > 0 {
			contents = appendItems(contents, items)
		}
		output = appendSized(append(output, ids[index]), contents)
	}
	return output, input.err
}
