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
// The secrets must not change until then. The zero Batch is empty.
type Batch struct {
	secrets [lanes][]byte
	ids     [lanes]*[Size]byte
	n       int
}

// Add asks for a secret's id to be written.
func (b *Batch) Add(secret []byte, id *[Size]byte) {
	if !hasLanes || len(secret) > maxInBlock {
		*id = Of(secret)
		return
	}
	b.secrets[b.n], b.ids[b.n] = secret, id
	b.n++
	if b.n == lanes {
		b.Flush()
	}
}

// Flush writes the ids that are still owed.
func (b *Batch) Flush() {
	if b.n >= leastLanes {
		b.hashInLanes()
	} else {
		for i, secret := range b.secrets[:b.n] {
			*b.ids[i] = Of(secret)
		}
	}
	b.n = 0
}

func (b *Batch) hashInLanes() {
	var blocks [lanes][blockSize]byte
	for i, secret := range b.secrets[:b.n] {
		block := &blocks[i]
		block[copy(block[:], secret)] = 0x80
		binary.BigEndian.PutUint16(block[blockSize-2:], uint16(8*len(secret)))
	}
	var words [Size / 4][lanes]uint32
	hashBlocks(&blocks, &words)
	for i, id := range b.ids[:b.n] {
		binary.BigEndian.PutUint64(id[:], uint64(words[0][i])<<32|uint64(words[1][i]))
		binary.BigEndian.PutUint64(id[8:], uint64(words[2][i])<<32|uint64(words[3][i]))
	}
}
