package store

import (
	"encoding/binary"
	"iter"
	"slices"
)

const (
	// maxRecentKeys covers a stream's 32 largest batches, in 16 MiB.
	maxRecentKeys = 4 << 20
	// leastRecentKeys is what a version counts as, however few it put. That bounds the number of versions.
	leastRecentKeys = 16
)

// recentKeys remembers which keys the latest versions have put, so that the log need not read every key of an import's batch.
// It only saves reads: a keeper that remembers nothing, as after a start, reads them all and decides the same.
type recentKeys struct {
	after uint64      // every later version that put a key is in puts
	puts  []recentPut // oldest first
	size  int         // the sum of their sizes
}

type recentPut struct {
	version  uint64
	prefixes []uint32 // of the ids
}

func (p recentPut) size() int { return max(len(p.prefixes), leastRecentKeys) }

func prefixesOf(ids []byte) []uint32 {
	prefixes := make([]uint32, len(ids)/idSize)
	for i := range prefixes {
		prefixes[i] = binary.BigEndian.Uint32(idAt(ids, i))
	}
	return prefixes
}

func (r *recentKeys) add(version uint64, ids []byte) {
	if len(ids) == 0 {
		return
	}
	put := recentPut{version, prefixesOf(ids)}
	r.puts, r.size = append(r.puts, put), r.size+put.size()
	for r.size > maxRecentKeys {
		r.after, r.size = r.puts[0].version, r.size-r.puts[0].size()
		r.puts[0] = recentPut{}
		r.puts = r.puts[1:]
	}
}

// mayHavePut yields, in order, the position of each id that was put after a version, and perhaps of others.
func (r *recentKeys) mayHavePut(ids []byte, since uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		prefixes := prefixesOf(ids)
		wasPut := r.putAmong(prefixes, since)
		for i, prefix := range prefixes {
			if (since < r.after || wasPut[prefix]) && !yield(i) {
				return
			}
		}
	}
}

// putAmong returns the prefixes that were put after a version: all that are among the wanted ones, and a few more.
func (r *recentKeys) putAmong(wanted []uint32, since uint64) map[uint32]bool {
	// A bit for each wanted prefix turns away nearly all the others, of which there are a whole stream's batches.
	words := uint32(4*len(wanted) + 1)
	sieve := make([]uint64, words)
	word := func(prefix uint32) *uint64 { return &sieve[uint64(prefix)*uint64(words)>>32] }
	for _, prefix := range wanted {
		*word(prefix) |= 1 << (prefix % 64)
	}
	found := map[uint32]bool{}
	for _, put := range slices.Backward(r.puts) {
		if put.version <= since {
			break
		}
		for _, prefix := range put.prefixes {
			if *word(prefix)&(1<<(prefix%64)) != 0 {
				found[prefix] = true
			}
		}
	}
	return found
}
