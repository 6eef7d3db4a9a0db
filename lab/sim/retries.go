package sim

import (
	"fmt"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// playRetries has callers give up after 3 s and try again, while the keepers apply far less than that offers them, and
// regions are cut off in turn. When the callers stop the keepers are still slow, and what was abandoned must not hold up a revocation.
func (w *world) playRetries() {
	const callers, patience = 200, 3 * time.Second // for each keeper
	const entryTime = 5 * time.Millisecond
	w.retain = 16 << 20 // a snapshot would be a way round the backlog
	cast := w.settle()
	end := w.now + 30*time.Second
	for _, k := range cast {
		k.entryTime = entryTime
		var try func()
		try = func() {
			if w.now >= end {
				return
			}
			w.serial++
			seq := k.submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: fmt.Append(nil, w.serial)}})
			k.after(patience, func() {
				w.tally["a caller gives up"]++
				k.abandon(seq)
				try()
			})
		}
		for range callers {
			k.after(w.between(0, patience), try)
		}
	}
	for w.now < end {
		k := pick(w, cast)
		w.cut(func(from, to int) bool { return from == k.region || to == k.region })
		w.wait(w.between(0, 4*time.Second))
		w.heal()
		w.wait(w.between(0, 4*time.Second))
	}
	w.keepRevoking(cast, 3*time.Second, 10*time.Second)
	for _, k := range cast {
		k.entryTime = 0
	}
}
