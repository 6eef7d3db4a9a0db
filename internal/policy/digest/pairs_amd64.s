#include "textflag.h"

// func extendedFeatures() uint32
TEXT ·extendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET

// A round must wait for the one before, so two messages take turns. The first has its state in X1 and X2, and the
// last sixteen words of its schedule in X3 to X6. The second has X7 to X12 likewise. BX walks the constants.

#define FOUR(i, w, abef, cdgh) \
	VPADDD (16*i)(BX), w, X0; SHA256RNDS2 X0, abef, cdgh; \
	VPSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

#define ROUNDS(i, w, v) FOUR(i, w, X1, X2); FOUR(i, v, X7, X8)

// NEXT turns four words of the schedule into those that come sixteen later.
#define NEXT(w, w4, w8, w12) \
	SHA256MSG1 w4, w; VPALIGNR $4, w8, w12, X13; VPADDD X13, w, w; SHA256MSG2 w12, w

#define LOAD(at, w) VMOVDQU (at)(SI), w; VPSHUFB X14, w, w

// ID writes the first four words of a state to the id that is pointed at.
#define ID(at, abef, cdgh) \
	VPUNPCKHQDQ abef, cdgh, X13; VPSHUFB reversed<>(SB), X13, X13; \
	MOVQ at(DI), BX; VMOVDQU X13, (BX)

// func hashPairs(blocks *[16][128]byte, size int, ids []*[16]byte)
TEXT ·hashPairs(SB), NOSPLIT, $64-40
	MOVQ    blocks+0(FP), AX
	MOVQ    ids_base+16(FP), DI
	MOVQ    ids_len+24(FP), R8
	VMOVDQU ·byteSwap(SB), X14

pair:
	// The instructions want the words a, b, e and f in one register, from the top down, and the rest in another.
	VPSHUFD     $0x1b, ·initial+0(SB), X7
	VPSHUFD     $0x1b, ·initial+16(SB), X8
	VPUNPCKHQDQ X7, X8, X1
	VPUNPCKLQDQ X7, X8, X2
	VMOVDQA     X1, X7
	VMOVDQA     X2, X8
	MOVQ        AX, SI
	MOVQ        size+8(FP), DX

block:
	VMOVDQU X1, 0(SP)
	VMOVDQU X2, 16(SP)
	VMOVDQU X7, 32(SP)
	VMOVDQU X8, 48(SP)
	LOAD(0, X3); LOAD(16, X4); LOAD(32, X5); LOAD(48, X6)
	LOAD(128, X9); LOAD(144, X10); LOAD(160, X11); LOAD(176, X12)
	LEAQ    ·roundConstants(SB), BX
	MOVQ    $3, CX

sixteenRounds:
	ROUNDS(0, X3, X9); NEXT(X3, X4, X5, X6); NEXT(X9, X10, X11, X12)
	ROUNDS(1, X4, X10); NEXT(X4, X5, X6, X3); NEXT(X10, X11, X12, X9)
	ROUNDS(2, X5, X11); NEXT(X5, X6, X3, X4); NEXT(X11, X12, X9, X10)
	ROUNDS(3, X6, X12); NEXT(X6, X3, X4, X5); NEXT(X12, X9, X10, X11)
	ADDQ $64, BX
	DECQ CX
	JNZ  sixteenRounds

	ROUNDS(0, X3, X9); ROUNDS(1, X4, X10); ROUNDS(2, X5, X11); ROUNDS(3, X6, X12)
	VPADDD 0(SP), X1, X1
	VPADDD 16(SP), X2, X2
	VPADDD 32(SP), X7, X7
	VPADDD 48(SP), X8, X8
	ADDQ   $64, SI
	SUBQ   $64, DX
	JNZ    block

	ID(0, X1, X2)
	DECQ R8
	JZ   done
	ID(8, X7, X8)
	ADDQ $256, AX
	ADDQ $16, DI
	DECQ R8
	JNZ  pair

done:
	RET

DATA reversed<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversed<>+8(SB)/8, $0x0001020304050607
GLOBL reversed<>(SB), RODATA|NOPTR, $16
