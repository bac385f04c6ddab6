// Command asmgen generates one assembly file, named by its argument. Run it through go generate.
//
// No kernel branches on secret data or derives an address from it.
package main

import (
	"flag"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"

	. "github.com/mmcloughlin/avo/build"
)

var targets = map[string]struct {
	vectorSize int
	generate   func()
}{
	"curve-ifma":    {64, func() { generateCurveKernels(new(ifmaField), "IFMA") }},
	"curve-avx2":    {32, func() { generateCurveKernels(avx2Field{}, "AVX2") }},
	"sha256-avx512": {64, sha256Variant.generateCompressBlocks},
	"sha256-shani":  {16, func() { generateHasSHANI(); generateCompressBlocksSHANI() }},
	"sha512-avx512": {64, sha512Variant.generateCompressBlocks},
	"aes-avx512":    {64, func() { generateAESKernels("AVX512") }},
	"aes-aesni":     {16, func() { generateAESKernels("AESNI") }},
	"xorpir-gfni":   {64, generateMultiplyTileGFNI},
	"xorpir-avx2":   {32, func() { generateSumTileAVX2(); generateAddParitiesAVX2(); generateTransposeSumsAVX2() }},
}

// avx512Pattern matches what avo emits without warning although only AVX-512 has it:
// an instruction form, listed in a "Requires" comment, or a register above 15.
var avx512Pattern = regexp.MustCompile(`AVX512\w+|\b[XY](1[6-9]|[23]\d)\b`)

func main() {
	flag.Parse()
	target, ok := targets[flag.Arg(0)]
	if !ok {
		log.Fatalf("asmgen: target is %q, expected one of %q", flag.Arg(0), slices.Sorted(maps.Keys(targets)))
	}
	ConstraintExpr("amd64,!purego")
	vectorSize = target.vectorSize
	target.generate()
	Generate()

	assembly, err := os.ReadFile(flag.Lookup("out").Value.String())
	if err != nil {
		log.Fatalf("asmgen: reading the -out file: %v", err)
	}
	if match := avx512Pattern.Find(assembly); match != nil && vectorSize < 64 {
		log.Fatalf("asmgen: target %s uses %s, which requires AVX-512", flag.Arg(0), match)
	}
}
