//go:build !amd64

package digest

const hasLanes = false

func hashBlocks(*[lanes][blockSize]byte, *[Size / 4][lanes]uint32) { panic("no lanes") }
