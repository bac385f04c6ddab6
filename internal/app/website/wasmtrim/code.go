package wasmtrim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The opcodes that this package treats individually.
const (
	opUnreachable, opNop, opReturn       = 0x00, 0x01, 0x0f
	opBlock, opLoop, opIf, opElse, opEnd = 0x02, 0x03, 0x04, 0x05, 0x0b
	opBranch, opBranchIf, opBranchTable  = 0x0c, 0x0d, 0x0e
	opCall, opCallIndirect               = 0x10, 0x11
	opDrop, opSelect                     = 0x1a, 0x1b
	opLocalGet, opLocalSet, opLocalTee   = 0x20, 0x21, 0x22
	opGlobalGet, opGlobalSet             = 0x23, 0x24
	opI32IsLess, opI32IsAtLeastSigned    = 0x49, 0x4e
	opI32Add, opI32Subtract              = 0x6a, 0x6b
	opI32Const, opI64Const               = 0x41, 0x42
	opF32Const, opF64Const               = 0x43, 0x44
	opI32WrapI64, opI64ExtendI32U        = 0xa7, 0xad
	opPrefix, opMemoryCopy, opMemoryFill = 0xfc, 10, 11
)

type instruction struct {
	opcode byte
	// operand is the first immediate, if that is an integer.
	operand int
	// targets holds the labels of a br_table.
	targets []int
	encoded []byte
}

func (i instruction) matches(opcode byte, operand int) bool {
	return i.opcode == opcode && i.operand == operand
}

func (i instruction) getDepthChange() int {
	switch i.opcode {
	case opBlock, opLoop, opIf:
		return 1
	case opEnd:
		return -1
	}
	return 0
}

// newInstruction encodes its operands as unsigned.
func newInstruction(opcode byte, operands ...int) instruction {
	built := instruction{opcode: opcode, encoded: []byte{opcode}}
	for _, operand := range operands {
		built.operand, built.encoded = operands[0], binary.AppendUvarint(built.encoded, uint64(operand))
	}
	return built
}

// newConstant takes a value that is not negative.
func newConstant(value int) instruction {
	built := newInstruction(opI32Const, value)
	if last := &built.encoded[len(built.encoded)-1]; *last&0x40 != 0 { // That would be the sign.
		*last |= 0x80
		built.encoded = append(built.encoded, 0)
	}
	return built
}

// newTable takes the default label last.
func newTable(targets []int) instruction {
	built := newInstruction(opBranchTable, append([]int{len(targets) - 1}, targets...)...)
	built.targets = targets
	return built
}

func readInstruction(r *reader) (read instruction) {
	start := r.data
	switch read.opcode = r.readByte(); read.opcode {
	case opBlock, opLoop, opIf, opBranch, opBranchIf, opCall, opLocalGet, opLocalSet, opLocalTee, opGlobalGet, opGlobalSet, 0x3f, 0x40,
		opI32Const, opI64Const:
		read.operand = r.readInteger()
	case opBranchTable:
		for count := r.readInteger(); count >= 0 && r.err == nil; count-- {
			read.targets = append(read.targets, r.readInteger())
		}
	case opF32Const:
		r.readBytes(4)
	case opF64Const:
		r.readBytes(8)
	case opPrefix:
		if read.operand = r.readInteger(); read.operand > 7 && read.operand != opMemoryCopy && read.operand != opMemoryFill {
			r.fail(fmt.Errorf("the instruction 0xfc %d is unknown", read.operand))
		}
		r.readBytes(map[int]int{opMemoryCopy: 2, opMemoryFill: 1}[read.operand])
	case opUnreachable, opNop, opElse, opEnd, opReturn, opDrop, opSelect:
	default:
		if isMemoryAccess := 0x28 <= read.opcode && read.opcode <= 0x3e; isMemoryAccess || read.opcode == opCallIndirect {
			read.operand, _ = r.readInteger(), r.readInteger()
		} else if isNumeric := 0x45 <= read.opcode && read.opcode <= 0xc4; !isNumeric {
			r.fail(fmt.Errorf("the instruction %#x is unknown", read.opcode))
		}
	}
	read.encoded = start[:len(start)-len(r.data)]
	return read
}

// maxLocalCount exceeds Go's number of registers.
const maxLocalCount = 256

type function struct {
	// declarations is the encoding of localTypes, which omits the parameters.
	declarations, localTypes []byte
	code                     []instruction
}

// readFunction drops each nop.
func readFunction(r *reader) (read function) {
	start := r.data
	for count := r.readInteger(); count > 0 && r.err == nil; count-- {
		if localCount, localType := r.readInteger(), r.readByte(); localCount > maxLocalCount-len(read.localTypes) {
			r.fail(fmt.Errorf("it has over %d locals", maxLocalCount))
		} else {
			read.localTypes = append(read.localTypes, bytes.Repeat([]byte{localType}, localCount)...)
		}
	}
	read.declarations = start[:len(start)-len(r.data)]
	for len(r.data) > 0 {
		if next := readInstruction(r); next.opcode != opNop {
			read.code = append(read.code, next)
		}
	}
	return read
}

func (f function) encodeBody() []byte {
	body := slices.Clone(f.declarations)
	for _, next := range f.code {
		body = append(body, next.encoded...)
	}
	return body
}

func measureCode(code []instruction) (size int) {
	for _, next := range code {
		size += len(next.encoded)
	}
	return size
}

// rewriteCode returns the section without the parts that splitter gains. typeIndexes is the function section.
func rewriteCode(section, typeIndexes *reader, splitter *splitter) []byte {
	count := section.readInteger()
	typeIndexes.readInteger()
	output := binary.AppendUvarint(nil, uint64(count))
	for index := 0; index < count && section.err == nil; index++ {
		body := &reader{data: section.readBytes(section.readInteger())}
		rewritten, err := splitter.splitFunction(readFunction(body), typeIndexes.readInteger())
		if err = errors.Join(body.err, typeIndexes.err, err); err != nil {
			section.fail(fmt.Errorf("function %d: %w", index, err))
		}
		output = appendSized(output, rewritten.rewriteJumps().encodeBody())
	}
	return output
}
