package sim

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// heirs is the state of a plot in which keepers make wills.
type heirs struct {
	estranged map[*keeper]time.Duration // until when its wills are lost
	bequests  uint64                    // the last roster that held one
}

// playHeirs is the storm of playQuota, with three keepers and three gates in one region, and two or three keepers in
// another. Gates go back and forth between them, and they lose touch, so the living are inherited too.
func (w *world) playHeirs() {
	w.heirs = &heirs{estranged: map[*keeper]time.Duration{}}
	for _, region := range []int{2, 2, 0} {
		k := &keeper{process: w.newProcess(fmt.Sprintf("r%d/k%d", region, len(w.keepers)), region)}
		w.keepers, w.founders = append(w.keepers, k), append(w.founders, &nodev1.Member{Name: k.name})
		w.after(w.between(0, time.Second), k.start)
	}
	for _, k := range w.keepers {
		k.founders = w.founders
	}
	for n := range 2 {
		g := &gate{process: w.newProcess(fmt.Sprintf("r2/gate%d", n), 2)}
		w.gates = append(w.gates, g)
		g.start()
	}
	w.startQuota()
	w.put(w.working(), 0, 60, 1)
	w.quarrel()
	w.wait(10 * time.Second) // in a storm few windows fill, and a share that is lent twice seldom shows
	w.quotaStorm()
}

func (w *world) quarrel() {
	if w.calm {
		return
	}
	k, g := pick(w, w.keepers), pick(w, w.gates)
	switch w.rand.IntN(10) {
	case 0: // it asks for windows past any horizon
		g.skew = w.between(0, 3*time.Second)
		w.after(w.between(0, time.Second), func() { g.skew %= tolerance })
	case 1, 2, 3, 4:
		w.heirs.estranged[k] = w.now + w.between(0, 2*time.Second)
	default:
		g.till.favourite = w.rand.IntN(len(w.keepers))
	}
	w.after(w.between(0, 200*time.Millisecond), w.quarrel)
}

// consult asks every other keeper of the region to be its heir. Package keeper asks one at a time.
func (k *keeper) consult() {
	w, will := k.w, k.holder.Will(k.instant())
	if will == nil || w.now < w.heirs.estranged[k] {
		return
	}
	for _, heir := range w.keepers {
		if heir == k || heir.region != k.region {
			continue
		}
		w.net.send(&k.process, &heir.process, false, func() {
			consent := heir.holder.Witness(will, heir.instant())
			w.net.send(&heir.process, &k.process, false, func() { k.holder.Consent(consent, k.instant()) })
		})
	}
}

// countBequest tallies a saved row if it is the first sight of a bequest that the log has honoured.
func (w *world) countBequest(value []byte) {
	var row nodev1.LedgerRow
	must(proto.Unmarshal(value, &row))
	if r := row.GetRoster(); r.GetHeir() != 0 && r.GetNumber() > w.heirs.bequests {
		w.heirs.bequests = r.GetNumber()
		w.note("bequest", r.GetBequest().GetFrom(), "to", r.GetHeir())
	}
}
