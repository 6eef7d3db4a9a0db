// Package digest turns secrets into ids, many at a time. An id is the first half of a SHA-256.
//
// Keys are short, so a call's hash is a block or two, and its time is the latency of 64 dependent
// rounds for each. With AVX-512, sixteen blocks go through those rounds together, one in each lane.
// With the SHA instructions two do, and the library's work around one short hash, which is more than the hash, is spared.
package digest

import (
	"crypto/sha256"
	"encoding/binary"
)

// Size is the length of an id in bytes.
const Size = 16

// Of returns the id of one secret.
func Of(secret []byte) [Size]byte {
	sum := sha256.Sum256(secret)
	return [Size]byte(sum[:Size])
}

const (
	lanes      = 16
	blockSize  = 64
	padding    = 1 + 8 // bytes at least, with the message's length
	maxInBlock = blockSize - padding
	maxInTwo   = 2*blockSize - padding
	// leastLanes is how many secrets are needed for the lanes to beat hashing each by itself.
	leastLanes = 4
	// leastLanesOverPairs is likewise for hashing them in pairs.
	leastLanesOverPairs = 12
)

// A Batch collects secrets, and has written all of their ids by the time that Flush returns.
// The zero Batch is empty, and one that has been flushed is too. It is large, so reuse one.
type Batch struct{ short, long group } // of one block, and of two

// A group is secrets that have as many blocks as each other.
type group struct {
	blocks [lanes][2 * blockSize]byte // each secret, padded
	ids    [lanes]*[Size]byte
	n      uint
}

// Add asks for a secret's id to be written.
func (b *Batch) Add(secret []byte, id *[Size]byte) {
	g, size := &b.short, blockSize
	if len(secret) > maxInBlock {
		g, size = &b.long, 2*blockSize
	}
	if !hasLanes && !hasPairs || len(secret) > maxInTwo {
		*id = Of(secret)
		return
	}
	padded := &g.blocks[g.n%lanes]
	if *(*[blockSize]byte)(padded[:]) = [blockSize]byte{}; size > blockSize {
		*(*[blockSize]byte)(padded[blockSize:]) = [blockSize]byte{}
	}
	padded[copy(padded[:], secret)] = 0x80
	binary.BigEndian.PutUint16(padded[size-2:], uint16(8*len(secret)))
	g.ids[g.n%lanes] = id
	if g.n++; g.n == lanes {
		g.flush(size)
	}
}

// Flush writes the ids that are still owed.
func (b *Batch) Flush() {
	b.short.flush(blockSize)
	b.long.flush(2 * blockSize)
}

func (g *group) flush(size int) {
	switch {
	case g.n == 0:
	case hasPairs && (!hasLanes || g.n < leastLanesOverPairs):
		hashPairs(&g.blocks, size, g.ids[:g.n])
	case g.n >= leastLanes:
		var state [8][lanes]uint32
		hashBlocks(&g.blocks, size, &state)
		for i, id := range g.ids[:g.n] {
			binary.BigEndian.PutUint64(id[:], uint64(state[0][i])<<32|uint64(state[1][i]))
			binary.BigEndian.PutUint64(id[8:], uint64(state[2][i])<<32|uint64(state[3][i]))
		}
	default:
		for i, id := range g.ids[:g.n] {
			*id = Of(g.blocks[i][:binary.BigEndian.Uint16(g.blocks[i][size-2:])/8])
		}
	}
	g.n = 0
}
