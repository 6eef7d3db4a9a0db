package offheap

import "testing"

func TestASlabsSlicesAreZeroAndApart(t *testing.T) {
	var slab Slab[int]
	var all [][]int
	for i := range 200_000 { // enough for blocks that have huge pages
		n := 1 + i%37
		taken := slab.Take(n)
		if len(taken) != n || cap(taken) != n {
			t.Fatalf("asked for %d, and got %d with room for %d", n, len(taken), cap(taken))
		}
		for j := range taken {
			taken[j] += i
		}
		all = append(all, taken)
	}
	for i, taken := range all {
		for _, value := range taken {
			if value != i {
				t.Fatalf("slice %d holds %d", i, value)
			}
		}
	}
}
