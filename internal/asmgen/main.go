// Command asmgen generates the AVX-512 assembly of one package. Run it through go generate.
//
// No kernel branches on secret data or derives an address from it.
package main

import (
	"flag"
	"fmt"
	"log"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

func main() {
	flag.Parse()
	ConstraintExpr("amd64,!purego")
	switch flag.Arg(0) {
	case "curvebatch":
		generateCurveKernels()
	case "sha256batch":
		generateCompressBlocks()
	case "aes128":
		generateXORKeyStream()
		generateComputeGHASH()
	default:
		log.Fatalf("asmgen: package argument is %q, expected curvebatch, sha256batch or aes128", flag.Arg(0))
	}
	Generate()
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

// declareVector declares a 64-byte constant.
func declareVector(name string, computeByte func(index int) int) Mem {
	address := GLOBL(name, RODATA|NOPTR)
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
