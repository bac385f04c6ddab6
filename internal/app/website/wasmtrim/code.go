package wasmtrim

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// The opcodes that this package treats individually.
const (
	opNop, opBlock, opLoop, opIf, opEnd  = 0x01, 0x02, 0x03, 0x04, 0x0b
	opBranch, opBranchIf, opBranchTable  = 0x0c, 0x0d, 0x0e
	opCall, opCallIndirect               = 0x10, 0x11
	opLocalGet, opLocalSet               = 0x20, 0x21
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

func newBranch(opcode byte, label int) instruction {
	return instruction{opcode: opcode, operand: label, encoded: binary.AppendUvarint([]byte{opcode}, uint64(label))}
}

func readInstruction(r *reader) (read instruction) {
	start := r.data
	switch read.opcode = r.readByte(); read.opcode {
	case opBlock, opLoop, opIf, opBranch, opBranchIf, opCall, opLocalGet, opLocalSet, 0x22, 0x23, 0x24, 0x3f, 0x40, opI32Const, opI64Const:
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
	case 0x00, opNop, 0x05, opEnd, 0x0f, 0x1a, 0x1b:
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

// dispatch is the head of a function that has jumps. Go compiles every jump to "i32.const PC, local.set 0, br LOOP", in this frame:
//
//	loop  block … block  local.get 0  br_table  end  CODE  end  CODE …  end
type dispatch struct {
	// loopDepth is the number of open constructs, with the loop. It is 0 if the function has no dispatch.
	loopDepth int
	// targets is the table. Of the blockCount blocks within the loop, the outer openCount have not ended.
	targets               []int
	blockCount, openCount int
}

// parseDispatch takes the code before a br_table, and the depth there.
func parseDispatch(code []instruction, targets []int, depth int) (parsed dispatch) {
	if len(code) == 0 || !code[len(code)-1].matches(opLocalGet, 0) {
		return parsed
	}
	for _, previous := range slices.Backward(code[:len(code)-1]) {
		if previous.opcode == opLoop {
			return dispatch{depth - parsed.blockCount, targets, parsed.blockCount, parsed.blockCount}
		} else if previous.opcode != opBlock {
			break
		}
		parsed.blockCount++
	}
	return dispatch{}
}

// findForwardLabel returns the label that leads directly to where the jump at the end of code leads, if that lies ahead.
func (d dispatch) findForwardLabel(code []instruction, depth int) (label int, isFound bool) {
	if d.loopDepth == 0 || len(code) < 3 {
		return 0, false
	}
	jump := code[len(code)-3:]
	if jump[0].opcode != opI32Const || !jump[1].matches(opLocalSet, 0) || !jump[2].matches(opBranch, depth-d.loopDepth) {
		return 0, false
	}
	blockDepth := d.blockCount - d.targets[min(jump[0].operand, len(d.targets)-1)]
	return depth - d.loopDepth - blockDepth, 1 <= blockDepth && blockDepth <= d.openCount
}

// rewriteFunction turns each forward jump into a branch, which is shorter and bypasses the table.
func rewriteFunction(r *reader) []byte {
	start := r.data
	for count := r.readInteger(); count > 0 && r.err == nil; count-- {
		_, _ = r.readInteger(), r.readByte()
	}
	output := slices.Clone(start[:len(start)-len(r.data)])
	var code []instruction
	var head dispatch
	for depth := 0; len(r.data) > 0; {
		next := readInstruction(r)
		switch next.opcode {
		case opNop:
			continue
		case opBlock, opLoop, opIf:
			depth++
		case opEnd:
			depth--
			head.openCount = min(head.openCount, depth-head.loopDepth)
		case opBranchTable:
			head = parseDispatch(code, next.targets, depth)
		}
		code = append(code, next)
		if label, isFound := head.findForwardLabel(code, depth); isFound {
			code = append(code[:len(code)-3], newBranch(opBranch, label))
		}
		code = simplifyTail(code)
	}
	for _, kept := range code {
		output = append(output, kept.encoded...)
	}
	return output
}

// simplifyTail replaces "if, br, end" with br_if, and drops a conversion to 64 bits and back.
func simplifyTail(code []instruction) []instruction {
	switch tail := code[max(len(code)-3, 0):]; {
	case len(tail) < 3:
	case tail[0].opcode == opIf && tail[1].opcode == opBranch && tail[1].operand > 0 && tail[2].opcode == opEnd:
		return append(code[:len(code)-3], newBranch(opBranchIf, tail[1].operand-1))
	case tail[1].opcode == opI64ExtendI32U && tail[2].opcode == opI32WrapI64:
		return code[:len(code)-2]
	}
	return code
}

func rewriteCode(section *reader) []byte {
	count := section.readInteger()
	output := binary.AppendUvarint(nil, uint64(count))
	for index := 0; index < count && section.err == nil; index++ {
		body := &reader{data: section.readBytes(section.readInteger())}
		if output = appendSized(output, rewriteFunction(body)); body.err != nil {
			section.fail(fmt.Errorf("function %d: %w", index, body.err))
		}
	}
	return output
}
