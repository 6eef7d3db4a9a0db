#include "textflag.h"

// Each of a register's sixteen lanes belongs to another message. Z0 to Z7 are the state, Z16 to
// Z31 the last sixteen words of the schedule, and Z8 to Z11 are scratch. BX walks the constants.

// VPTERNLOGD's truth tables.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

// BIG and SMALL add the standard's upper-case and lower-case sigma of x to sum.
#define BIG(x, r1, r2, r3, sum) \
	VPRORD $r1, x, Z8; VPRORD $r2, x, Z9; VPRORD $r3, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; VPADDD Z8, sum, sum

#define SMALL(x, r1, r2, shift, sum) \
	VPRORD $r1, x, Z8; VPRORD $r2, x, Z9; VPSRLD $shift, x, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; VPADDD Z8, sum, sum

// ROUND leaves the new a in h, and the new e in d. The caller rotates the names.
#define ROUND(i, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*i)(BX), h, h; VPADDD w, h, h; \
	VMOVDQA32 e, Z11; VPTERNLOGD CHOOSE, g, f, Z11; VPADDD Z11, h, h; \
	BIG(e, 6, 11, 25, h); \
	VPADDD h, d, d; \
	VMOVDQA32 a, Z11; VPTERNLOGD MAJORITY, c, b, Z11; VPADDD Z11, h, h; \
	BIG(a, 2, 13, 22, h)

// NEXT turns word t of the schedule into word t+16, given words t+1, t+9 and t+14.
#define NEXT(w, w1, w9, w14) \
	SMALL(w1, 7, 18, 3, w); VPADDD w9, w, w; SMALL(w14, 17, 19, 10, w)

// LOAD makes a register of the same sixteen bytes of blocks i, i+4, i+8 and i+12.
#define LOAD(at, i, z) \
	VBROADCASTI32X4 (at+128*i)(AX), z; VINSERTI32X4 $1, (at+128*i+512)(AX), z, z; \
	VINSERTI32X4 $2, (at+128*i+1024)(AX), z, z; VINSERTI32X4 $3, (at+128*i+1536)(AX), z, z; \
	VPSHUFB Z12, z, z

// WORDS reads four words of every block, and transposes them so that lane n has block n's.
#define WORDS(at, w0, w1, w2, w3) \
	LOAD(at, 0, w0); LOAD(at, 1, w1); LOAD(at, 2, w2); LOAD(at, 3, w3); \
	VPUNPCKLDQ w1, w0, Z8; VPUNPCKHDQ w1, w0, Z9; VPUNPCKLDQ w3, w2, Z10; VPUNPCKHDQ w3, w2, Z11; \
	VPUNPCKLQDQ Z10, Z8, w0; VPUNPCKHQDQ Z10, Z8, w1; VPUNPCKLQDQ Z11, Z9, w2; VPUNPCKHQDQ Z11, Z9, w3

// BEGIN starts a word of the state, and END adds to one what it was before this block. Both keep it at DI.
#define BEGIN(i, z) VPBROADCASTD (4*i)(SI), z; VMOVDQU32 z, (64*i)(DI)
#define END(i, z)   VPADDD (64*i)(DI), z, z; VMOVDQU32 z, (64*i)(DI)

// func hashBlocks(blocks *[16][128]byte, size int, state *[8][16]uint32)
TEXT ·hashBlocks(SB), NOSPLIT, $0-24
	MOVQ blocks+0(FP), AX
	MOVQ size+8(FP), DX
	MOVQ state+16(FP), DI
	LEAQ ·initial(SB), SI

	VBROADCASTI32X4 ·byteSwap(SB), Z12
	BEGIN(0, Z0); BEGIN(1, Z1); BEGIN(2, Z2); BEGIN(3, Z3)
	BEGIN(4, Z4); BEGIN(5, Z5); BEGIN(6, Z6); BEGIN(7, Z7)

block:
	LEAQ ·roundConstants(SB), BX
	MOVQ $4, CX
	WORDS(0, Z16, Z17, Z18, Z19)
	WORDS(16, Z20, Z21, Z22, Z23)
	WORDS(32, Z24, Z25, Z26, Z27)
	WORDS(48, Z28, Z29, Z30, Z31)

	// The last pass extends the schedule for nothing, which is cheaper than a second copy of the rounds.
sixteenRounds:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); NEXT(Z16, Z17, Z25, Z30)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); NEXT(Z17, Z18, Z26, Z31)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); NEXT(Z18, Z19, Z27, Z16)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z19, Z20, Z28, Z17)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z20, Z21, Z29, Z18)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z21, Z22, Z30, Z19)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z22, Z23, Z31, Z20)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z23, Z24, Z16, Z21)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); NEXT(Z24, Z25, Z17, Z22)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); NEXT(Z25, Z26, Z18, Z23)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); NEXT(Z26, Z27, Z19, Z24)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z27, Z28, Z20, Z25)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z28, Z29, Z21, Z26)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z29, Z30, Z22, Z27)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z30, Z31, Z23, Z28)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z31, Z16, Z24, Z29)
	ADDQ $64, BX
	DECQ CX
	JNZ  sixteenRounds

	END(0, Z0); END(1, Z1); END(2, Z2); END(3, Z3)
	END(4, Z4); END(5, Z5); END(6, Z6); END(7, Z7)
	ADDQ $64, AX
	SUBQ $64, DX
	JNZ  block

	VZEROUPPER
	RET
