package wasmtrim

import (
	"encoding/binary"
	"errors"
	"slices"
)

// V8 charges each return from a function by the function's size, and so optimizes the largest ones after a few calls. That takes about
// 350 bytes of memory and 7 µs for each byte of code. A function that is split into parts has only its busy parts optimized.

const (
	// defaultPartSize is the size in bytes from which a part takes no further segment. A function of two such parts is split.
	defaultPartSize = 12 << 10
	// resultCount is the number of results of a Go function: 0 after a return, and 1 while the stack unwinds.
	resultCount = 2

	emptyBlockType, i32Type, i64Type, f32Type, f64Type = 0x40, 0x7f, 0x7e, 0x7d, 0x7c
)

// zeroConstants holds the instruction that initializes a global of each type.
var zeroConstants = map[byte][]byte{
	i32Type: {opI32Const, 0}, i64Type: {opI64Const, 0}, f32Type: {opF32Const, 4: 0}, f64Type: {opF64Const, 8: 0},
}

// segmentedFunction has the form that dispatch describes. Its one parameter is the PC at which it starts.
type segmentedFunction struct {
	function
	// prologue reads the stack pointer, and ends with the loop. epilogue starts with the loop's end.
	prologue, epilogue []instruction
	// segments holds the code after each of the dispatch's blocks. Each starts and ends with an empty operand stack.
	segments [][]instruction
	// segmentIndexes holds the segment of each PC. It has every segment, in order.
	segmentIndexes []int
}

// parseSegments reports whether f has the expected form.
func parseSegments(f function) (parsed segmentedFunction, isParsed bool) {
	tableIndex := slices.IndexFunc(f.code, func(next instruction) bool { return next.opcode == opBranchTable })
	if tableIndex < 2 || !f.code[0].matches(opGlobalGet, 0) || !f.code[1].matches(opLocalSet, 1) {
		return parsed, false
	}
	head := parseDispatch(f.code[:tableIndex], f.code[tableIndex].targets, 0)
	prologue := f.code[:tableIndex-1-head.blockCount]
	isPlain := len(prologue) == 3 || len(prologue) == 4 && prologue[2].opcode == opBlock
	indexes := slices.Compact(slices.Clone(head.targets))
	if head.blockCount == 0 || head.isPart || !isPlain || !slices.IsSorted(indexes) || len(indexes) != head.blockCount ||
		indexes[len(indexes)-1] != head.blockCount-1 {
		return parsed, false
	}
	parsed = segmentedFunction{function: f, prologue: prologue, segmentIndexes: head.targets}
	for start, index, depth := tableIndex+1, tableIndex+1, 0; index < len(f.code); index++ {
		if depth += f.code[index].getDepthChange(); depth >= 0 {
			continue
		}
		parsed.segments = append(parsed.segments, f.code[start:index])
		if start, depth = index+1, 0; len(parsed.segments) > head.blockCount {
			isEmpty := len(parsed.segments[0]) == 0 // The innermost block ends with the table.
			parsed.segments, parsed.epilogue = parsed.segments[1:], f.code[index:]
			return parsed, isEmpty
		}
	}
	return parsed, false
}

func (f segmentedFunction) findFirstPC(segmentIndex int) int {
	pc, _ := slices.BinarySearch(f.segmentIndexes, segmentIndex)
	return pc
}

// copyLocals copies each local but the PC to its global, or from it.
func (f segmentedFunction) copyLocals(firstGlobal int, isToGlobals bool) (code []instruction) {
	for index := range f.localTypes {
		if isToGlobals {
			code = append(code, newInstruction(opLocalGet, index+1), newInstruction(opGlobalSet, firstGlobal+index))
		} else {
			code = append(code, newInstruction(opGlobalGet, firstGlobal+index), newInstruction(opLocalSet, index+1))
		}
	}
	return code
}

// buildPart returns a function with the segments from start to end. At a PC outside them, it saves its locals and returns
// resultCount + PC. Nothing else runs before the next part loads them, so recursion needs no further copies.
func (f segmentedFunction) buildPart(start, end, firstGlobal int) (function, error) {
	firstPC, endPC := f.findFirstPC(start), f.findFirstPC(end)
	var labels []int
	for _, segmentIndex := range f.segmentIndexes[firstPC:endPC] {
		labels = append(labels, segmentIndex-start)
	}
	// The outermost of the blocks leads to the exit.
	code := slices.Concat(f.copyLocals(firstGlobal, false), f.prologue[2:],
		slices.Repeat([]instruction{newInstruction(opBlock, emptyBlockType)}, end-start+1),
		[]instruction{newInstruction(opLocalGet, 0), newConstant(firstPC), newInstruction(opI32Subtract), newTable(append(labels, end-start))})
	for segmentIndex := start; segmentIndex < end; segmentIndex++ {
		code = append(code, newInstruction(opEnd))
		depth, previousOpenCount, openCount := 0, len(f.segments)-1-segmentIndex, end-segmentIndex
		for _, next := range f.segments[segmentIndex] {
			isOuterBranch := (next.opcode == opBranch || next.opcode == opBranchIf) && next.operand >= depth
			if next.opcode == opBranchTable || isOuterBranch && next.operand < depth+previousOpenCount {
				return function{}, errors.New("a segment has a table, or a branch that bypasses the dispatch")
			} else if isOuterBranch {
				next = newInstruction(next.opcode, next.operand-previousOpenCount+openCount)
			}
			code, depth = append(code, next), depth+next.getDepthChange()
		}
	}
	if end < len(f.segments) {
		code = append(code, newConstant(endPC), newInstruction(opLocalSet, 0))
	} else {
		code = append(code, newInstruction(opUnreachable)) // As in the epilogue.
	}
	f.code = slices.Concat(code, []instruction{newInstruction(opEnd)}, f.copyLocals(firstGlobal, true),
		[]instruction{newInstruction(opLocalGet, 0), newConstant(resultCount), newInstruction(opI32Add), newInstruction(opReturn)}, f.epilogue)
	return f.function, nil
}

// buildPartCall calls the part that has the PC, by a binary search. starts holds the first segment of each part.
func (f segmentedFunction) buildPartCall(starts []int, firstFunction int) []instruction {
	if len(starts) == 1 {
		return []instruction{newInstruction(opLocalGet, 0), newInstruction(opCall, firstFunction)}
	}
	middle := len(starts) / 2
	return slices.Concat(
		[]instruction{
			newInstruction(opLocalGet, 0), newConstant(f.findFirstPC(starts[middle])), newInstruction(opI32IsLess), newInstruction(opIf, i32Type),
		},
		f.buildPartCall(starts[:middle], firstFunction), []instruction{newInstruction(opElse)},
		f.buildPartCall(starts[middle:], firstFunction+middle), []instruction{newInstruction(opEnd)})
}

// buildDriver returns the function that replaces f. It calls parts until one has a result.
func (f segmentedFunction) buildDriver(starts []int, firstFunction, firstGlobal int) function {
	f.code = slices.Concat(f.prologue[:2], f.copyLocals(firstGlobal, true),
		// The table's last entry is its default.
		[]instruction{
			newInstruction(opLocalGet, 0), newConstant(len(f.segmentIndexes) - 1), newInstruction(opLocalGet, 0),
			newConstant(len(f.segmentIndexes)), newInstruction(opI32IsLess), newInstruction(opSelect), newInstruction(opLocalSet, 0),
			newInstruction(opLoop, emptyBlockType),
		},
		f.buildPartCall(starts, firstFunction),
		[]instruction{
			newConstant(resultCount), newInstruction(opI32Subtract), newInstruction(opLocalTee, 0),
			newConstant(0), newInstruction(opI32IsAtLeastSigned), newInstruction(opBranchIf, 0), newInstruction(opEnd),
			newInstruction(opLocalGet, 0), newConstant(resultCount), newInstruction(opI32Add), newInstruction(opEnd),
		})
	return f.function
}

// splitter collects the functions and globals that follow the module's own.
type splitter struct {
	partSize int
	// functionCount and globalCount include the imported and the new ones.
	functionCount, globalCount int
	// These hold the new items of the function, global and code sections.
	typeIndexes, globals, bodies [][]byte
}

// splitFunction returns f, or its driver if it is large.
func (s *splitter) splitFunction(f function, typeIndex int) (function, error) {
	if measureCode(f.code) < 2*s.partSize {
		return f, nil
	}
	segmented, isParsed := parseSegments(f)
	if !isParsed {
		return f, nil
	}
	starts, size := []int{0}, 0
	for index, segment := range segmented.segments {
		if size >= s.partSize {
			starts, size = append(starts, index), 0
		}
		size += measureCode(segment)
	}
	if len(starts) == 1 {
		return f, nil
	}
	for index, end := range append(slices.Clone(starts[1:]), len(segmented.segments)) {
		part, err := segmented.buildPart(starts[index], end, s.globalCount)
		if err != nil {
			return f, err
		}
		s.bodies = append(s.bodies, appendSized(nil, part.rewriteJumps().encodeBody()))
		s.typeIndexes = append(s.typeIndexes, binary.AppendUvarint(nil, uint64(typeIndex)))
	}
	for _, localType := range f.localTypes {
		const mutableFlag = 1
		s.globals = append(s.globals, slices.Concat([]byte{localType, mutableFlag}, zeroConstants[localType], []byte{opEnd}))
	}
	driver := segmented.buildDriver(starts, s.functionCount, s.globalCount)
	s.functionCount, s.globalCount = s.functionCount+len(starts), s.globalCount+len(f.localTypes)
	return driver, nil
}
