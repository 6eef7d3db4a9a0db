package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/replog/replica"
)

// Each plot here walks the cluster to where one clause of the restart rule is all that protects it.
// The seed casts the parts and sets the timing. A run that misses its mark must recover all the same.

// settle waits for a cluster that works, and returns its voters: the leader, then the rest at random.
func (w *world) settle() []*keeper {
	w.serves("the start", 0, w.keepers)
	w.copyDisk()
	cast := slices.Clone(w.keepers[:regions])
	w.rand.Shuffle(regions, func(i, j int) { cast[i], cast[j] = cast[j], cast[i] })
	if i := slices.IndexFunc(cast, (*keeper).leads); i >= 0 {
		cast[0], cast[i] = cast[i], cast[0]
	}
	for _, standby := range w.keepers[regions:] {
		if w.chance(0.8) { // it would keep a copy of what is to be lost
			standby.end()
		}
	}
	return cast
}

func (k *keeper) leads() bool { return k.up && k.replica.Status().Leader == k.name }

// connect cuts every link but those inside each group.
func (w *world) connect(groups ...[]*keeper) {
	w.cut(func(from, to int) bool {
		return !slices.ContainsFunc(groups, func(group []*keeper) bool { return inRegion(group, from) && inRegion(group, to) })
	})
}

func inRegion(group []*keeper, region int) bool {
	return slices.ContainsFunc(group, func(k *keeper) bool { return k.region == region })
}

func group(keepers ...*keeper) []*keeper { return keepers }

func (w *world) restart(keepers ...*keeper) {
	for _, k := range keepers {
		w.note("kill", k.name)
		k.end()
		k.start()
	}
}

// forget restarts keepers at once, each on an empty or an old disk.
func (w *world) forget(keepers ...*keeper) {
	for _, k := range keepers {
		w.loseDiskOf(k)
		k.start()
	}
}

// playLastHolder leaves entries that were committed on one disk, and then tempts the other four
// keepers to go on without it: before they have heard from it, or after.
func (w *world) playLastHolder() {
	cast := w.settle()
	leader, second, holder, laggards := cast[0], cast[1], cast[2], cast[3:]
	w.connect(cast[:3], laggards)
	w.wait(w.between(500*time.Millisecond, 2*time.Second))
	w.until(time.Second, func() bool { return leader.state.at.Index > holder.disk.log.Hard.GetCommit() })
	w.connect()
	w.forget(leader, second)
	w.restart(cast[2+w.rand.IntN(3):]...)

	rest := append(group(leader, second), laggards...)
	if w.chance(0.7) {
		w.connect(rest, group(leader, second, holder), group(holder, pick(w, laggards)))
		for range 1 + w.rand.IntN(3) {
			w.await(3*time.Second, recovers)
		}
	}
	w.note("the last holder is cut off", holder.name)
	w.connect(rest)
	w.wait(4 * time.Second)
}

// playForgottenTerm has a keeper win a term and lose its disk, with one of its two voters, before it
// has sent an entry. The old leader, which never heard of that term, then asks for the same one.
func (w *world) playForgottenTerm() {
	cast := w.settle()
	old, aside, electors := cast[0], cast[1], cast[2:]
	w.connect(electors)
	winner := w.await(4*time.Second, campaigns)
	if winner == nil {
		return
	}
	w.cut(func(from, to int) bool { return to != winner.region || !inRegion(electors, from) })
	if !w.until(time.Second, winner.leads) {
		return
	}
	winner.tick()
	others := slices.DeleteFunc(slices.Clone(electors), func(k *keeper) bool { return k == winner })
	w.note("the winner is forgotten", winner.name)
	w.forget(winner, others[0])
	w.restart(aside)
	w.connect(append(group(aside), electors...), group(old, aside, winner, others[0]))
	w.wait(4 * time.Second)
}

// playLateCommit has an entry committed on the word of a keeper that has since lost it, and has
// already asked the entry's other holder, too early. Then the leader loses its disk too.
func (w *world) playLateCommit() {
	cast := w.settle()
	leader, forgetful, holder, laggards := cast[0], cast[1], cast[2], cast[3:]
	w.connect(append(group(leader, forgetful), laggards...))
	w.wait(w.between(500*time.Millisecond, 1200*time.Millisecond))

	w.connect(group(leader, forgetful))
	w.copyDisk()
	entry := leader.lastIndex() + 1
	leader.change()
	w.until(time.Second, func() bool { return forgetful.lastIndex() >= entry })
	w.connect(group(forgetful, holder))
	forgetful.copies = forgetful.copies[1:]
	w.forget(forgetful)
	w.until(time.Second, func() bool { return forgetful.hears(holder) })

	w.connect(group(leader, holder))
	if w.until(2*time.Second, func() bool { return leader.state.at.Index >= entry }) {
		w.note("committed on a forgotten word", entry)
	}
	w.forget(leader)
	w.connect(append(group(leader, forgetful), laggards...))
	w.wait(5 * time.Second)
}

func (k *keeper) lastIndex() uint64 { return k.disk.log.Base.Index + uint64(len(k.disk.log.Entries)) }

func (k *keeper) hears(other *keeper) bool {
	return slices.ContainsFunc(k.replica.Status().Members, func(m replica.MemberStatus) bool { return m.Name == other.name && m.InTouch })
}

// playGoneForGood restarts a majority, and takes the others away for good, perhaps just after they
// have reported. Once an operator has vouched for them, the survivors must serve by themselves.
func (w *world) playGoneForGood() {
	cast := w.settle()
	w.rand.Shuffle(regions, func(i, j int) { cast[i], cast[j] = cast[j], cast[i] })
	gone := 1 + w.rand.IntN(2)
	w.restart(cast[gone:]...)
	w.wait(w.between(0, time.Second))
	for _, k := range append(slices.Clone(w.keepers[regions:]), cast[:gone]...) {
		w.note("gone", k.name)
		k.end()
	}
	w.wait(2 * time.Second)
	for _, k := range cast[gone:] {
		w.note("vouch", k.name)
		k.do((*replica.Replica).Vouch)
	}
	w.serves("the operator vouched", w.now, cast[gone:])
}

// playLostMajority empties three or four voters' disks. Nobody may go on from the rest, through any
// restart, until an operator has vouched for them. The best log is spared, so that the judge still applies.
func (w *world) playLostMajority() {
	cast := w.settle()
	w.connect()
	w.wait(2 * time.Second)
	slices.SortStableFunc(cast, func(a, b *keeper) int { return cmp.Compare(b.lastIndex(), a.lastIndex()) })
	kept, before := 1+w.rand.IntN(2), w.judge.newest.Index
	for _, k := range cast[kept:] {
		k.end()
		k.disk = disk{}
		w.after(w.awhile(), k.start)
	}
	w.heal()
	for range 3 {
		w.restart(pick(w, cast))
		w.wait(3 * time.Second)
	}
	for _, k := range cast {
		if status := k.replica.Status(); status.Committed > max(before, cast[0].lastIndex()) || !strings.Contains(status.WaitingFor, "lost their disks") {
			w.fail("%s does not wait for an operator: %+v", k.name, status)
		}
	}
	w.note("vouch for the rest")
	pick(w, cast[:kept]).do((*replica.Replica).Vouch)
	w.serves("the operator vouched", w.now, cast)
}
