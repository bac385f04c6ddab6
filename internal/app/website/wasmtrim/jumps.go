package wasmtrim

import "slices"

// dispatch is the head of a function that has jumps. Go compiles every jump to "i32.const PC, local.set 0, br LOOP", in this frame:
//
//	loop  block … block  local.get 0  br_table  end  CODE  end  CODE …  end
type dispatch struct {
	// loopDepth is the number of open constructs, with the loop. It is 0 if the function has no dispatch.
	loopDepth int
	// targets is the table. Of the blockCount blocks within the loop, the outer openCount have not ended.
	targets               []int
	blockCount, openCount int
	// A part's table starts at firstPC, and its default leads to other parts.
	isPart  bool
	firstPC int
}

// parseDispatch takes the code before a br_table, and the depth there.
func parseDispatch(code []instruction, targets []int, depth int) (parsed dispatch) {
	if size := len(code); size >= 2 && code[size-2].opcode == opI32Const && code[size-1].opcode == opI32Subtract {
		parsed.isPart, parsed.firstPC, code = true, code[size-2].operand, code[:size-2]
	}
	if len(code) == 0 || !code[len(code)-1].matches(opLocalGet, 0) {
		return dispatch{}
	}
	for _, previous := range slices.Backward(code[:len(code)-1]) {
		if previous.opcode == opLoop {
			parsed.loopDepth, parsed.targets, parsed.openCount = depth-parsed.blockCount, targets, parsed.blockCount
			return parsed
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
	index := jump[0].operand - d.firstPC
	if d.isPart && (index < 0 || index >= len(d.targets)-1) {
		return 0, false // The exit needs the PC.
	}
	blockDepth := d.blockCount - d.targets[min(index, len(d.targets)-1)]
	return depth - d.loopDepth - blockDepth, 1 <= blockDepth && blockDepth <= d.openCount
}

// rewriteJumps turns each forward jump into a branch, which is shorter and bypasses the table.
func (f function) rewriteJumps() function {
	var code []instruction
	var head dispatch
	depth := 0
	for _, next := range f.code {
		depth += next.getDepthChange()
		switch next.opcode {
		case opEnd:
			head.openCount = min(head.openCount, depth-head.loopDepth)
		case opBranchTable:
			head = parseDispatch(code, next.targets, depth)
		}
		code = append(code, next)
		if label, isFound := head.findForwardLabel(code, depth); isFound {
			code = append(code[:len(code)-3], newInstruction(opBranch, label))
		}
		code = simplifyTail(code)
	}
	f.code = code
	return f
}

// simplifyTail replaces "if, br, end" with br_if, and drops a conversion to 64 bits and back.
func simplifyTail(code []instruction) []instruction {
	switch tail := code[max(len(code)-3, 0):]; {
	case len(tail) < 3:
	case tail[0].opcode == opIf && tail[1].opcode == opBranch && tail[1].operand > 0 && tail[2].opcode == opEnd:
		return append(code[:len(code)-3], newInstruction(opBranchIf, tail[1].operand-1))
	case tail[1].opcode == opI64ExtendI32U && tail[2].opcode == opI32WrapI64:
		return code[:len(code)-2]
	}
	return code
}
