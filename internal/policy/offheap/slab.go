package offheap

import "unsafe"

// A Slab cuts slices from large blocks of the heap, so that they can lie on huge pages. On small ones, the walk of the
// page tables costs more than a cache miss does. A block is freed only with the last of its slices. The zero value is ready to use.
type Slab[T any] struct {
	spare []T
	taken int // in all
}

// Take returns n zero values. Blocks grow with what has been taken, so a slab that is little used stays small.
func (s *Slab[T]) Take(n int) []T {
	const largestBlock = 8 * hugePage
	if len(s.spare) < n {
		size := int(unsafe.Sizeof(*new(T)))
		s.spare = make([]T, max(min(s.taken/4, largestBlock/size)/n, 1)*n)
		UseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&s.spare[0])), len(s.spare)*size))
	}
	taken := s.spare[:n:n]
	s.spare, s.taken = s.spare[n:], s.taken+n
	return taken
}
