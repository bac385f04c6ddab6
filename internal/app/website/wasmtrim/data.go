package wasmtrim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// maxMemorySize bounds the initial memory.
	maxMemorySize = 64 << 20
	// minGapSize zeros end a segment. Shorter runs compress better than the header of another segment.
	minGapSize = 256
)

// rewriteData loads the segments, removes the debugging tables, and writes the result as new segments.
func rewriteData(section *reader) []byte {
	var memory []byte
	for count := section.readInteger(); count > 0 && section.err == nil; count-- {
		flags, offset, end := section.readByte(), readInstruction(section), section.readByte()
		contents := section.readBytes(section.readInteger())
		if flags != 0 || offset.opcode != opI32Const || end != opEnd || offset.operand > maxMemorySize {
			section.fail(errors.New("the data segments are not active, or lack a small constant offset"))
			return nil
		}
		memory = append(memory, make([]byte, max(offset.operand+len(contents)-len(memory), 0))...)
		copy(memory[offset.operand:], contents)
	}
	if err := removeDebugTables(memory); err != nil {
		section.fail(fmt.Errorf("the runtime's function table: %w", err))
	}
	var segments []byte
	count, gap := 0, make([]byte, minGapSize)
	for rest := bytes.TrimLeft(memory, "\x00"); len(rest) > 0; count++ {
		contents, after, _ := bytes.Cut(rest, gap)
		offset := len(memory) - len(rest) // Five bytes of LEB128 leave its sign bit clear.
		segments = append(segments, 0, opI32Const, byte(offset|0x80), byte(offset>>7|0x80), byte(offset>>14|0x80), byte(offset>>21|0x80), 0, opEnd)
		segments, rest = appendSized(segments, contents), bytes.TrimLeft(after, "\x00")
	}
	return append(binary.AppendUvarint(nil, uint64(count)), segments...)
}
