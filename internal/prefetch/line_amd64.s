#include "textflag.h"

// func loadLine(address unsafe.Pointer)
TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET
