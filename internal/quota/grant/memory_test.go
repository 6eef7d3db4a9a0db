package grant

import (
	"testing"
	"unsafe"
)

// A field that is added in the wrong place would cost every call a cache miss, and no other test would fail.
func TestAChargeReadsThreeCacheLines(t *testing.T) {
	if size := unsafe.Sizeof(balance{}); headSize != 2*cacheLine || size != cacheLine {
		t.Errorf("a book's head has %d bytes and a balance %d; want two cache lines and one: put what a paid call does not read after the balances", headSize, size)
	}
	if meter, terms := unsafe.Offsetof(book{}.meter), unsafe.Offsetof(book{}.terms); meter != cacheLine || terms%cacheLine != 0 {
		t.Errorf("a book's meter is at byte %d and its terms at %d; want each to begin a cache line", meter, terms)
	}
	if rest := unsafe.Offsetof(book{}.terms.Created); rest != dealingLines*cacheLine {
		t.Errorf("the terms that deal a window take %d bytes, and %d lines are fetched", rest, dealingLines)
	}
	table := New(1, 0)
	for range 8 {
		table.grow()
	}
	for id := range table.Len() {
		if uintptr(unsafe.Pointer(table.book(id)))%cacheLine != 0 {
			t.Fatalf("account %d does not begin at a cache line", id)
		}
	}
}
