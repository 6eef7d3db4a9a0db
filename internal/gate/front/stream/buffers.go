package stream

import (
	"math/bits"
	"sync"

	"github.com/tollgate/tollgate/internal/gate/front/released"
)

// spare has a pool of *[]byte for each power of two. With one pool for all sizes, most messages of an overload found no
// buffer that fitted, and a fifth of the gate's time went to fresh pages.
var spare [32]sync.Pool

func roomFor(bytes int) int { return 1 << bits.Len(uint(bytes-1)) }

// borrow copies a message, which is not empty, into a buffer of less than twice its size.
func borrow(calls []byte) []byte {
	class := bits.Len(uint(len(calls) - 1))
	if b, ok := spare[class].Get().(*[]byte); ok {
		return append((*b)[:0], calls...)
	}
	return append(make([]byte, 0, 1<<class), calls...)
}

func giveBack(buffer []byte) {
	released.Buffer(buffer)
	spare[bits.Len(uint(cap(buffer)-1))].Put(&buffer)
}
