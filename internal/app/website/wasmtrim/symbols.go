package wasmtrim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
)

const tableMagic = "\xf1\xff\xff\xff\x00\x00\x01\x08"

// The offsets of the fields of the runtime's pcHeader, in runtime/symtab.go.
const (
	functionCountField = 8
	namesField         = 32
	unitsField         = 40
	valuesField        = 56
	functionsField     = 64
)

// The offsets of the fields of the runtime's _func, in runtime/runtime2.go. Its lists of value tables and of data follow them.
const (
	stackSizeField  = 16
	fileField       = 20
	lineField       = 24
	valueCountField = 28
	unitField       = 32
	startLineField  = 36
	kindField       = 40
	dataCountField  = 43
	functionSize    = 44
)

// The offsets of the fields of the runtime's moduledata, in runtime/symtab.go. It starts with the addresses of the header and the names.
const (
	bucketsField = 152
	dataField    = 320
)

// The runtime finds a function through buckets, of which each function has bucketsPerFunction.
const bucketSize, bucketsPerFunction = 20, 16

// The indexes in a function's lists, from internal/abi/symtab.go.
const (
	inlineIndexValues      = 2
	argumentLivenessValues = 3
	inlineTreeData         = 3
	argumentLayoutData     = 5
	argumentLivenessData   = 6

	noData = 1<<32 - 1
)

// view addresses the runtime's tables. An access outside them panics.
type view []byte

func (v view) load(offset int) int { return int(binary.LittleEndian.Uint32(v[offset:])) }

func (v view) clearFields(offsets ...int) {
	for _, offset := range offsets {
		clear(v[offset : offset+4])
	}
}

// measureValueTable returns the size of a table of values by program counter: pairs of varints, until a later pair starts with 0.
func measureValueTable(table []byte) int {
	r := &reader{data: table}
	for isFirst := true; r.readInteger() != 0 || isFirst; isFirst = false {
		r.readInteger()
	}
	return len(table) - len(r.data)
}

// trimmer collects what the functions still refer to. They share equal tables.
type trimmer struct {
	names, values, keptValues view
	// isKept has the offset of each item of the functions' data. treeOffsets has those of the inline trees.
	isKept      map[int]bool
	treeOffsets []int
}

func (t *trimmer) keepValues(offset int) {
	if offset != 0 {
		copy(t.keptValues[offset:], t.values[offset:][:measureValueTable(t.values[offset:])])
	}
}

// trimFunction leaves a wrapper its inlined calls, because recover counts them.
func (t *trimmer) trimFunction(function view) {
	valueCount, dataCount, isSpecial := function.load(valueCountField), int(function[dataCountField]), function[kindField] != 0
	function.clearFields(fileField, lineField, unitField, startLineField)
	t.keepValues(function.load(stackSizeField))
	for index := range valueCount {
		if index == argumentLivenessValues || index == inlineIndexValues && !isSpecial {
			function.clearFields(functionSize + 4*index)
		}
		t.keepValues(function.load(functionSize + 4*index))
	}
	for index := range dataCount {
		field := function[functionSize+4*(valueCount+index):]
		offset := field.load(0)
		if offset == noData {
			continue
		} else if index == inlineTreeData {
			t.treeOffsets = append(t.treeOffsets, offset)
		}
		isRemoved := index == argumentLayoutData || index == argumentLivenessData || index == inlineTreeData && !isSpecial
		if t.isKept[offset] = t.isKept[offset] || !isRemoved; isRemoved {
			binary.LittleEndian.PutUint32(field, noData)
		}
	}
}

// trimData takes the functions' data, in which each item extends to the next.
func (t *trimmer) trimData(data view) error {
	// The layout is as expected if each tree starts with a kind and the offset of a name.
	for _, offset := range t.treeOffsets {
		if name := data.load(offset + 4); data.load(offset) > 0xff || name > 0 && t.names[name-1] != 0 {
			return fmt.Errorf("no inlined call is at offset %d", offset)
		}
	}
	offsets := slices.Sorted(maps.Keys(t.isKept))
	for index := 1; index < len(offsets); index++ {
		if !t.isKept[offsets[index-1]] {
			clear(data[offsets[index-1]:offsets[index]])
		}
	}
	return nil
}

// removeDebugTables zeroes what only stack traces print: files, lines, inlined calls and arguments. Nothing moves.
func removeDebugTables(memory []byte) (err error) {
	defer func() {
		if recover() != nil {
			err = errors.New("an offset is out of range")
		}
	}()
	if count := bytes.Count(memory, []byte(tableMagic)); count != 1 {
		return fmt.Errorf("found %d headers, expected 1", count)
	}
	headerAddress := bytes.Index(memory, []byte(tableMagic))
	header := view(memory[headerAddress:])
	addresses := binary.LittleEndian.AppendUint64(nil, uint64(headerAddress))
	addresses = binary.LittleEndian.AppendUint64(addresses, uint64(headerAddress+header.load(namesField)))
	module, functions := view(memory[bytes.Index(memory, addresses):]), header[header.load(functionsField):]
	t := trimmer{
		names: header[header.load(namesField):header.load(unitsField)], values: header[header.load(valuesField):header.load(functionsField)],
		isKept: map[int]bool{},
	}
	t.keptValues = make(view, len(t.values))
	functionCount := header.load(functionCountField)
	for index := range functionCount {
		t.trimFunction(functions[functions.load(8*index+4):])
	}
	copy(t.values, t.keptValues)
	clear(header[header.load(unitsField):header.load(valuesField)]) // The compilation units and the names of the files.
	return errors.Join(t.trimData(memory[module.load(dataField):]), trimBuckets(memory[module.load(bucketsField):], functionCount))
}

// trimBuckets zeroes all but the first bucket of each function, which is the only one that findfunc reads in WebAssembly.
func trimBuckets(buckets view, functionCount int) error {
	for index := range functionCount - 1 {
		own := buckets[index*bucketsPerFunction*bucketSize:][:bucketsPerFunction*bucketSize]
		if own.load(0) != index {
			return fmt.Errorf("the first bucket of function %d names function %d", index, own.load(0))
		}
		clear(own[bucketSize:])
	}
	return nil
}
