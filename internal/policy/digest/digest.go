// Package digest turns secrets into ids, many at a time. An id is the first half of a SHA-256.
//
// Keys are short, so a call's hash is one block, and its time is the latency of 64 dependent
// rounds. With AVX-512, sixteen blocks go through those rounds together, one in each lane.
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
	maxInBlock = blockSize - 1 - 8 // bytes of a message that leave room for its padding and its length
	// leastLanes is how many secrets are needed for the lanes to beat hashing each by itself.
	leastLanes = 4
)

// A Batch collects secrets, and has written all of their ids by the time that Flush returns.
// The zero Batch is empty, and one that has been flushed is too.
type Batch struct {
	blocks [lanes][blockSize]byte // each secret, padded
	ids    [lanes]*[Size]byte
	n      int
}

// Add asks for a secret's id to be written.
func (b *Batch) Add(secret []byte, id *[Size]byte) {
	if !hasLanes || len(secret) > maxInBlock {
		*id = Of(secret)
		return
	}
	block := &b.blocks[b.n%lanes]
	*block = [blockSize]byte{}
	block[copy(block[:], secret)] = 0x80
	binary.BigEndian.PutUint16(block[blockSize-2:], uint16(8*len(secret)))
	b.ids[b.n%lanes] = id
	if b.n++; b.n == lanes {
		b.Flush()
	}
}

// Flush writes the ids that are still owed.
func (b *Batch) Flush() {
	if b.n >= leastLanes {
		var words [Size / 4][lanes]uint32
		hashBlocks(&b.blocks, &words)
		for i, id := range b.ids[:b.n] {
			binary.BigEndian.PutUint64(id[:], uint64(words[0][i])<<32|uint64(words[1][i]))
			binary.BigEndian.PutUint64(id[8:], uint64(words[2][i])<<32|uint64(words[3][i]))
		}
	} else {
		for i, id := range b.ids[:b.n] {
			*id = Of(b.blocks[i][:binary.BigEndian.Uint16(b.blocks[i][blockSize-2:])/8])
		}
	}
	b.n = 0
}
