package sim

import (
	"fmt"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// playNarrowLanes leaves bulk lanes room for twice the log, as heavy packet loss does, and has them
// stall or break now and then. Whatever is sent again must not crowd out what is new.
func (w *world) playNarrowLanes() {
	const size, gap, longestPause = 1000, 100 * time.Millisecond, 5 * time.Second
	w.retain = 16 << 20 // a snapshot costs nothing here, and would be a way round the lanes
	cast := w.settle()
	w.net.width = int(2 * regions * size * time.Second / gap)
	for _, k := range cast {
		k.every(gap, gap, func() {
			w.serial++
			k.submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: fmt.Appendf(nil, "%*d", size, w.serial)}})
		})
	}
	for range 2 {
		if w.chance(0.5) {
			w.note("lanes stall")
			w.net.stalled = w.now + w.between(time.Second, 2*time.Second)
		} else {
			k := pick(w, cast[1:])
			w.note("lanes break", k.name)
			w.cut(func(from, to int) bool { return from == k.region || to == k.region })
			w.wait(w.between(0, 1500*time.Millisecond))
			w.heal()
		}
		for range 8 {
			w.wait(time.Second)
			for _, k := range cast {
				if w.now-k.lastSaved > longestPause {
					w.fail("%s has saved nothing since %v", k.name, k.lastSaved)
				}
			}
		}
	}
	w.net.width = 0
}
