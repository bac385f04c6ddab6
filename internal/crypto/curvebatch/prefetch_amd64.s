//go:build !purego

#include "textflag.h"

// func prefetchEntry(entry *combEntry)
TEXT ·prefetchEntry(SB), NOSPLIT, $0-8
	MOVQ       entry+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 64(AX)
	RET
