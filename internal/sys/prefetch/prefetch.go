// Package prefetch starts to bring memory into the cache, and unlike a load does not wait for it.
// It changes no result, and any address will do, nil included.
package prefetch

import "unsafe"

const line = 64

// Value fetches all of *p.
func Value[T any](p *T) { read(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Line fetches the cache line in which *p begins.
func Line[T any](p *T) { read(unsafe.Pointer(p), 1) }

// Byte fetches the cache line that holds s[i].
func Byte(s string, i int) { read(unsafe.Add(unsafe.Pointer(unsafe.StringData(s)), i), 1) }

// Bytes fetches n bytes from p on.
func Bytes(p unsafe.Pointer, n uintptr) { read(p, n) }

// Slice fetches the beginning of s.
func Slice[T any](s []T) {
	p := unsafe.SliceData(s)
	read(unsafe.Pointer(p), min(uintptr(len(s))*unsafe.Sizeof(*p), line+1))
}

// An Address is a place to fetch. It keeps nothing alive, and is never read.
type Address uintptr

// At returns the address of *p.
func At[T any](p *T) Address { return Address(unsafe.Pointer(p)) }

// In returns the address of s[i].
func In(s string, i uint32) Address { return At(unsafe.StringData(s)) + Address(i) }

// Element returns where s[i] is, or would be.
func Element[T any](s []T, i uint32) Address {
	return At(unsafe.SliceData(s)) + Address(i)*Address(unsafe.Sizeof(s[0]))
}

// Each fetches so many cache lines from each address on. A core overlaps only the misses that it sees
// close together, so this is several times as fast as a call for each, unless there is much to do between those.
func Each(addresses []Address, lines uintptr) { each(addresses, lines*line) }

// EachToWrite is Each, and also takes the lines from the caches of other cores.
func EachToWrite(addresses []Address, lines uintptr) { eachToWrite(addresses, lines*line) }

// ToWrite is EachToWrite for one address.
func ToWrite(from Address, lines uintptr) { eachToWrite([]Address{from}, lines*line) }
