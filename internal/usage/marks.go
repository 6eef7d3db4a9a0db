package usage

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// marks has a bit for each line of a chunk. Most tenants make no call between two drains, and the marks spare a drain their lines.
// A call sets the bit after it has counted, and a drain clears it before it takes the counts, so no count stays unmarked.
type marks [chunkTenants / 64]atomic.Uint64

func (m *marks) set(i uint32) { m[i/64].Or(1 << (i % 64)) }

// toDrain clears an hour's marks, and yields the named lines that had them, or all named lines. It fetches each before it yields it.
func (c *chunk) toDrain(hour Hour, all bool) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		called, lines := &c.called[hour&1], &c.lines[hour&1]
		var found [2 * 64]uint32
		var addresses [len(found)]prefetch.Address
		for word := uint32(0); int(word) < len(called); {
			n := 0
			for ; n <= len(found)-64 && int(word) < len(called); word++ {
				marked := called[word].Swap(0)
				look := marked
				if all {
					look = ^uint64(0)
				}
				for ; look != 0; look &= look - 1 {
					if i := word*64 + uint32(bits.TrailingZeros64(look)); c.naming[i].Load() == named {
						found[n], addresses[n] = i, prefetch.At(&lines[i])
						prefetch.Line(&c.names[i])
						n++
					} else if marked>>(i%64)&1 != 0 {
						called.set(i) // its first call is still writing its name
					}
				}
			}
			prefetch.EachToWrite(addresses[:n], 1)
			for _, i := range found[:n] {
				if !yield(i) {
					return
				}
			}
		}
	}
}
