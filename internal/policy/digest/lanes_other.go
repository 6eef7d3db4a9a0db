//go:build !amd64

package digest

var hasLanes, hasPairs bool

func hashBlocks(*[lanes][2 * blockSize]byte, int, *[8][lanes]uint32) { panic("no lanes") }
func hashPairs(*[lanes][2 * blockSize]byte, int, []*[Size]byte)      { panic("no pairs") }
