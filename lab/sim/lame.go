package sim

import (
	"fmt"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// The plots here have faults that do not heal until the run has been judged, and that leave every keeper alive.

const deposition = "a leader is deposed"

// A revocation is a change that is never given up, and so can be timed.
type revocation struct {
	to      *keeper
	payload string
	sent    time.Duration
}

func (w *world) revoke(k *keeper, size int) revocation {
	w.serial++
	payload := fmt.Appendf(nil, "%d ", w.serial)
	payload = append(payload, make([]byte, max(size-len(payload), 0))...)
	if k.submitWith(replica.Urgent, &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: payload}}) == nil {
		w.fail("%s takes no more changes", k.name)
	}
	return revocation{k, string(payload), w.now}
}

const savedIn = "a revocation is saved in %d s"

// pending drops the revocations that are saved, and checks that none of the rest has waited too long.
func (w *world) pending(all []revocation, limit time.Duration) []revocation {
	return slices.DeleteFunc(all, func(r revocation) bool {
		if w.now-r.sent > limit {
			w.fail("%s has not saved a change of %d bytes that it was sent at %v: %+v", r.to.name, len(r.payload), r.sent, r.to.replica.Status())
		}
		index, ok := w.judge.payloads[r.payload]
		saved := ok && index <= r.to.replica.Confirmed()
		if saved {
			w.tally[fmt.Sprintf(savedIn, (w.now-r.sent)/time.Second+1)]++
		}
		return saved
	})
}

// keepRevoking sends revocations of one key or of a hundred to some keepers for a while, and waits for them all.
func (w *world) keepRevoking(keepers []*keeper, d, limit time.Duration) {
	var waiting []revocation
	for end := w.now + d; w.now < end || len(waiting) > 0; w.wait(100 * time.Millisecond) {
		if w.now < end && w.chance(0.4) {
			waiting = append(waiting, w.revoke(pick(w, keepers), pick(w, []int{0, 0, 3000})))
		}
		waiting = w.pending(waiting, limit)
	}
}

// playLameMinority makes one or two regions slow in random ways, and nearly always the leader's among them.
// The other three must save every revocation within 10 s.
func (w *world) playLameMinority() {
	w.retain = 16 << 20
	cast := w.settle()
	for _, standby := range w.keepers[regions:] {
		standby.start()
	}
	w.wait(2 * time.Second)
	if w.chance(0.15) {
		slices.Reverse(cast)
	}
	// The voter with the highest name has the first turn among equal logs, so it is the likeliest next leader.
	if next := slices.Index(cast, w.keepers[regions-1]); next > 1 && w.chance(0.5) {
		cast[1], cast[next] = cast[next], cast[1]
	}
	w.lame(cast[0])
	if w.chance(0.8) {
		w.after(pick(w, []time.Duration{0, 0, w.between(0, 8*time.Second)}), func() { w.lame(cast[1]) })
	}
	w.keepRevoking(cast[2:], 30*time.Second, 10*time.Second)

	w.net.flaws, w.net.lanes, w.net.queues = [regions][regions]flaw{}, map[lane]*line{}, map[lane]*line{}
	for _, k := range w.keepers {
		if k.writeDelay+k.applyDelay > 0 {
			k.writeDelay, k.applyDelay = 0, 0
			w.restart(k) // or it would wait for what is queued
		}
	}
}

// lame gives a voter's region one or two kinds of lasting fault.
func (w *world) lame(k *keeper) {
	stall := func() time.Duration {
		return w.between(0, pick(w, []time.Duration{time.Second, 4 * time.Second, time.Minute}))
	}
	for range 1 + w.rand.IntN(2) {
		switch w.rand.IntN(8) {
		case 0:
			k.writeDelay = stall()
			w.note("a disk stalls", k.name, k.writeDelay)
		case 1:
			k.applyDelay = stall()
			w.note("a state stalls", k.name, k.applyDelay)
		case 2, 3:
			// The delay grows by steps, since a single long gap would start an election by itself.
			by := w.between(200*time.Millisecond, pick(w, []time.Duration{time.Second, 3 * time.Second}))
			w.spoil(k, "links slow down", by, func(from, to int) {
				for step := time.Duration(0); step < by; step += 100 * time.Millisecond {
					w.after(2*step, func() { w.net.flaws[from][to].delay = step + 100*time.Millisecond })
				}
			})
		case 4:
			w.spoil(k, "lanes are lost", "", func(from, to int) { w.net.flaws[from][to].largest = 1 })
		case 5:
			w.spoil(k, "lanes lose what is large", "", func(from, to int) { w.net.flaws[from][to].largest = 1400 })
		case 6:
			width := 100 << w.rand.IntN(7)
			w.spoil(k, "lanes narrow", width, func(from, to int) { w.net.flaws[from][to].width = width })
		case 7:
			w.spoil(k, "links are cut", "", func(from, to int) { w.net.cut[from][to] = true })
		}
	}
}

// spoil does something to all of a region's links or to some, outwards, inwards or both.
func (w *world) spoil(k *keeper, what string, detail any, do func(from, to int)) {
	ways, share := 1+w.rand.IntN(3), pick(w, []float64{1, 1, 0.5})
	var links [][2]int
	for other := range regions {
		for way, link := range [][2]int{{k.region, other}, {other, k.region}} {
			if other != k.region && ways&(1<<way) != 0 && w.chance(share) {
				links = append(links, link)
				do(link[0], link[1])
			}
		}
	}
	w.note(what, k.name, detail, links)
}

// playSlowEverywhere gives every link a round trip of up to 0.7 s, and perhaps every disk a long wait. No leader
// is worse than another, so none may be deposed, and the election after a leader's death must end.
func (w *world) playSlowEverywhere() {
	cast := w.settle()
	least := w.between(150*time.Millisecond, 350*time.Millisecond)
	for a := range regions {
		for b := range a {
			d := w.between(least, 350*time.Millisecond)
			w.net.delay[a][b], w.net.delay[b][a] = d, d
		}
	}
	if w.chance(0.3) {
		delay := w.between(0, 500*time.Millisecond)
		for _, k := range w.keepers {
			k.writeDelay = delay
		}
	}
	w.note("every link is slow", least)
	w.keepRevoking(cast, 10*time.Second, 15*time.Second)
	if i := slices.IndexFunc(cast, (*keeper).leads); i >= 0 {
		w.note("kill", cast[i].name)
		cast[i].end()
		cast = slices.Delete(cast, i, i+1)
	}
	w.keepRevoking(cast, 15*time.Second, 15*time.Second)
	w.deposedNobody()
}

func (w *world) deposedNobody() {
	if n := w.tally[deposition]; n > 0 {
		w.fail("%d keepers deposed a leader, though none was at fault", n)
	}
}
