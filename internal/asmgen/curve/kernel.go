package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// State of the kernel that is being generated.
var (
	maskVector, nineteenVector Op
	spillSlots                 []Mem // unused, 64-byte aligned
)

// beginKernel starts a function with spillCount elements of stack. Pointers in
// signature are *byte: curvebatch declares the real types, and go vet compares the layouts.
func beginKernel(name, signature string, spillCount int) {
	TEXT(name, 0, signature)
	maskVector, nineteenVector = broadcastConstant(limbMask), broadcastConstant(19)
	spillSlots = nil
	if spillCount > 0 {
		base := GP64()
		LEAQ(AllocLocal(spillCount*elementSize+vectorSize).Offset(vectorSize-1), base)
		ANDQ(I8(-vectorSize), base)
		for i := range spillCount {
			spillSlots = append(spillSlots, Mem{Base: base, Disp: i * elementSize})
		}
	}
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
	destination := ZMM()
	instruction(append(sources, destination)...)
	return destination
}

func newZeroVector() Op { return emit(VPXORQ, maskVector, maskVector) }
