#include "textflag.h"

// UNUSUAL adds to K2 the bytes that are equal to one of the characters below.
#define UNUSUAL(n) VPBROADCASTB characters<>+n(SB), Z17; VPCMPEQB Z17, Z16, K3; KORQ K3, K2, K2

// func scanWide(head []byte) (slashes, dots, others uint64)
TEXT ·scanWide(SB), NOSPLIT, $0-48
	MOVQ       head_base+0(FP), SI
	MOVQ       head_len+8(FP), CX
	MOVQ       $-1, AX
	BZHIQ      CX, AX, AX
	KMOVQ      AX, K1
	VMOVDQU8.Z (SI), K1, Z16 // touches no byte past the end

	VPBROADCASTB characters<>+0(SB), Z17
	VPCMPEQB     Z17, Z16, K3
	KMOVQ        K3, slashes+24(FP)
	VPBROADCASTB characters<>+1(SB), Z17
	VPCMPEQB     Z17, Z16, K3
	KMOVQ        K3, dots+32(FP)

	VPBROADCASTB characters<>+2(SB), Z17
	VPCMPGTB     Z16, Z17, K1, K2 // below "!", as a signed byte is if it is not ASCII
	UNUSUAL(3)
	UNUSUAL(4)
	UNUSUAL(5)
	UNUSUAL(6)
	UNUSUAL(7)
	UNUSUAL(8)
	KMOVQ        K2, others+40(FP)
	RET

DATA characters<>+0(SB)/8, $"/.!\\;?#%"
DATA characters<>+8(SB)/1, $0x7f
GLOBL characters<>(SB), RODATA|NOPTR, $9
