package book

import "github.com/tollgate/tollgate/internal/sys/prefetch"

// Fetch starts to bring some accounts into the cache.
func (b *Book) Fetch(ids []uint32) {
	var room [64]prefetch.Address
	for ; len(ids) > 0; ids = ids[min(len(ids), len(room)):] {
		places := room[:min(len(ids), len(room))]
		for i := range places {
			places[i] = prefetch.Element(b.accounts, ids[i])
		}
		prefetch.Each(places, 1)
	}
}
