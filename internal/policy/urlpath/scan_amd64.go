package urlpath

import "golang.org/x/sys/cpu"

var hasWide = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasBMI2

// scanWide is scan, with AVX-512.
//
//go:noescape
func scanWide(head []byte) (slashes, dots, others uint64)
