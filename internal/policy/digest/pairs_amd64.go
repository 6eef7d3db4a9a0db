package digest

import "golang.org/x/sys/cpu"

// Package cpu does not know the SHA instructions. A processor with AVX2 has the leaf of CPUID that tells of them.
var hasPairs = cpu.X86.HasAVX2 && extendedFeatures()&(1<<29) != 0

// extendedFeatures returns EBX of CPUID's leaf 7.
func extendedFeatures() uint32

// hashPairs writes the ids of the first few messages, which are padded to a size of one block or two. There must be one at least.
//
//go:noescape
func hashPairs(blocks *[lanes][2 * blockSize]byte, size int, ids []*[Size]byte)
