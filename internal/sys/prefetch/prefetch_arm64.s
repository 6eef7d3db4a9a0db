#include "textflag.h"

// All skip nil, which would cost a walk of the page tables.

// func read(p unsafe.Pointer, size uintptr)
TEXT ·read(SB), NOSPLIT, $0-16
	MOVD p+0(FP), R0
	MOVD size+8(FP), R1
	CBZ  R0, done
	CBZ  R1, done
	ADD  R0, R1
	AND  $-64, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next

done:
	RET

// func each(addresses []Address, size uintptr)
TEXT ·each(SB), NOSPLIT, $0-32
	MOVD addresses_base+0(FP), R2
	MOVD addresses_len+8(FP), R3
	MOVD size+24(FP), R4

address:
	CBZ    R3, done
	SUB    $1, R3
	MOVD.P 8(R2), R0
	CBZ    R0, address
	ADD    R0, R4, R1

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	B    address

done:
	RET

// func eachToWrite(addresses []Address, size uintptr)
TEXT ·eachToWrite(SB), NOSPLIT, $0-32
	MOVD addresses_base+0(FP), R2
	MOVD addresses_len+8(FP), R3
	MOVD size+24(FP), R4

address:
	CBZ    R3, done
	SUB    $1, R3
	MOVD.P 8(R2), R0
	CBZ    R0, address
	ADD    R0, R4, R1

next:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next
	B    address

done:
	RET
