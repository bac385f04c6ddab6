package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// vectorSize is the size of the registers of the kernel that is being generated: 16, 32 or 64.
var vectorSize int

func newVector() reg.VecVirtual {
	switch vectorSize {
	case 16:
		return XMM()
	case 32:
		return YMM()
	}
	return ZMM()
}

// loadVector returns vector in a register.
func loadVector(vector Op) Op {
	if IsMem(vector) {
		return emit(VMOVUPS, vector)
	}
	return vector
}

// nextSpillSlot is the first unused byte of the kernel's stack frame.
var nextSpillSlot Mem

// alignStack must precede a kernel's first call of spillVector.
func alignStack() {
	nextSpillSlot = Mem{Base: GP64()}
	LEAQ(AllocLocal(vectorSize).Offset(vectorSize-1), nextSpillSlot.Base)
	ANDQ(I8(-vectorSize), nextSpillSlot.Base)
}

// spillVector returns vector in memory.
func spillVector(vector Op) Op {
	if IsMem(vector) {
		return vector
	}
	AllocLocal(vectorSize)
	slot := nextSpillSlot
	nextSpillSlot = slot.Offset(vectorSize)
	VMOVUPS(vector, slot)
	return slot
}

func endKernel() {
	VZEROUPPER()
	RET()
}

var constants = map[uint64]Mem{}

func declareConstant(value uint64) Mem {
	if _, ok := constants[value]; !ok {
		constants[value] = ConstData(fmt.Sprintf("constant%x", value), U64(value))
	}
	return constants[value]
}

func broadcastConstant(value uint64) Op { return emit(VPBROADCASTQ, declareConstant(value)) }

// emit emits instruction with a new register as its destination, and returns that register.
func emit(instruction func(...Op), sources ...Op) Op {
	destination := newVector()
	instruction(append(sources, destination)...)
	return destination
}

// adaptThree lets emit take an instruction that has exactly three operands.
func adaptThree(instruction func(a, b, c Op)) func(...Op) {
	return func(operands ...Op) { instruction(operands[0], operands[1], operands[2]) }
}

// declareRepeatedConstant declares a vector with value in every 64-bit lane.
func declareRepeatedConstant(value uint64) Mem {
	return declareVector(fmt.Sprintf("repeated%x", value), func(i int) int { return int(value >> (i % 8 * 8)) })
}

var vectors = map[string]Mem{}

// declareVector declares a constant of vectorSize bytes, once for each name.
func declareVector(name string, computeByte func(index int) int) Mem {
	if address, ok := vectors[name]; ok {
		return address
	}
	address := GLOBL(name, RODATA|NOPTR)
	vectors[name] = address
	for offset := 0; offset < vectorSize; offset += 8 {
		var word U64
		for i := range 8 {
			word |= U64(byte(computeByte(offset+i))) << (8 * i)
		}
		DATA(offset, word)
	}
	return address
}

// Truth tables of VPTERNLOG.
const (
	logicXOR      = 0x96
	logicChoose   = 0xca // a ? b : c
	logicMajority = 0xe8
)

// applyLogic returns a bitwise function of three operands.
func applyLogic(truthTable U8, a, b, c Op) Op {
	result := emit(VMOVDQA64, a)
	VPTERNLOGD(truthTable, c, b, result)
	return result
}

// loadPointer returns the memory that a pointer parameter points to.
func loadPointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }
