//go:build !amd64

package digest

const hasLanes = false

func hashBlocks(*[lanes][2 * blockSize]byte, int, *[8][lanes]uint32) { panic("no lanes") }
