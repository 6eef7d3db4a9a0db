package sim

import (
	"fmt"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A Plot is a family of runs. Its seeds are kept as tests, so what it draws must never change:
// a new idea is a new plot.
type Plot struct {
	Name    string
	Reaches []string // what some of its seeds must have in their tally
	play    func(*world)
}

// Plots lists them all. The first four are random, and the others are aimed at one rule each.
var Plots = []Plot{
	{"storm", []string{
		"old disk", "empty disk", "power cut", "promote", "overwrite", "compaction", "acknowledgement", "claim",
		"recovering: too few keepers are current", "the log that we lack is compacted; pulling a snapshot",
	}, (*world).playStorm},
	{"members", []string{"add", "remove", "stopped", "a newcomer votes"}, (*world).playMembers},
	{"ambush", []string{"ambush: " + campaigns, "ambush: " + votes, "ambush: " + installs, "ambush: " + recovers}, (*world).playAmbush},
	{"last-holder", []string{"the last holder is cut off"}, (*world).playLastHolder},
	{"forgotten-term", []string{"the winner is forgotten"}, (*world).playForgottenTerm},
	{"late-commit", []string{"committed on a forgotten word"}, (*world).playLateCommit},
	{"gone-for-good", []string{"vouch"}, (*world).playGoneForGood},
	{"lost-majority", []string{"vouch for the rest"}, (*world).playLostMajority},
	{"narrow-lanes", []string{"lanes stall", "lanes break"}, (*world).playNarrowLanes},
	{"quota", []string{
		"allow", "full window", "lowering", "ledger installed", "a deal", "sealed", "a running gate takes a snapshot",
	}, (*world).playQuota},
	{"limit-returns", []string{"delete limit", "full window"}, (*world).playLimitReturns},
	{"weights", []string{"set region", "full window"}, (*world).playWeights},
	{"restarts", []string{"a gate leaves a file"}, (*world).playRestarts},
	{"long-window", []string{"a long window is spent whole", "lowering", "a gate leaves a file"}, (*world).playLongWindow},
	{"outage", []string{"outage"}, (*world).playOutage},
	{"lame-minority", []string{"a disk stalls", "links slow down", "lanes are lost", deposition}, (*world).playLameMinority},
	{"slow-everywhere", []string{"every link is slow"}, (*world).playSlowEverywhere},
	{"boots", []string{"power cut", "reboot", "full window"}, (*world).playBoots},
	{"fewer-voters", []string{"three voters are left", "remove"}, (*world).playFewerVoters},
	{"retries", []string{"a caller gives up", "a proposal is overtaken"}, (*world).playRetries},
	{"resumes", []string{resumption, "the disk of a clean stop"}, (*world).playResumes},
}

func (w *world) playStorm() { w.rage(stormTime) }

func (w *world) rage(d time.Duration, own ...func()) {
	w.after(w.between(0, 4*time.Second), func() { w.storm(own...) })
	w.after(d, w.repair)
	w.until(d, func() bool { return w.calm })
}

// playMembers has operators add and remove keepers during a storm, the same ones again and again.
func (w *world) playMembers() {
	founders := len(w.keepers)
	for range 2 {
		region := w.rand.IntN(regions)
		k := &keeper{process: w.newProcess(fmt.Sprintf("r%d/k%d", region, len(w.keepers)), region)}
		k.founders = append(slices.Clone(w.founders), &nodev1.Member{Name: k.name})
		w.keepers = append(w.keepers, k)
		k.start()
	}
	newcomers := w.keepers[founders:]
	add := func() {
		k := pick(w, pick(w, [][]*keeper{newcomers, w.keepers}))
		w.operate("add", k, &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: k.name}}})
	}
	remove := func() {
		k := pick(w, w.keepers)
		k.ousted = true
		w.operate("remove", k, &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: k.name}})
	}
	w.rage(stormTime, add, add, add, remove, remove, w.promote, w.promote)
	if slices.ContainsFunc(newcomers, func(k *keeper) bool { return slices.Contains(w.voters(), k) }) {
		w.note("a newcomer votes")
	}
}

func (w *world) operate(what string, on *keeper, p *nodev1.Proposal) {
	via := pick(w, w.keepers)
	via.handle(func() {
		w.note(what, on.name)
		via.submit(p)
	})
}

// voters returns the keepers that are meant to vote.
func (w *world) voters() (voters []*keeper) {
	for _, m := range w.judge.newest.GetMembers() {
		if m.Voter {
			voters = append(voters, w.keeper(m.Name))
		}
	}
	return voters
}

// A moment is something a keeper has just done, which a random fault would hardly ever follow closely.
type moment struct {
	what string
	who  *keeper
}

const (
	campaigns    = "campaigns"
	votes        = "votes"
	installs     = "installs"
	recovers     = "recovers"
	acknowledges = "acknowledges"
)

// await returns the next keeper to do one of these things, or nil if none does in time.
func (w *world) await(limit time.Duration, what ...string) *keeper {
	w.moment = moment{}
	if w.until(limit, func() bool { return slices.Contains(what, w.moment.what) }) {
		return w.moment.who
	}
	return nil
}

// playAmbush provokes elections, snapshots and recoveries, and strikes in the middle of them.
func (w *world) playAmbush() {
	w.settle()
	w.net.wild = w.chance(0.3)
	for end := w.now + 12*time.Second; w.now < end; {
		w.heal()
		pick(w, []func(){w.crash, w.loseDisk, w.powerCut, w.cutRegion, w.slowDisk, w.promote, w.copyDisk})()
		for range 3 {
			k := w.await(time.Second, campaigns, votes, installs, recovers, pick(w, []string{votes, acknowledges}))
			if k == nil || w.chance(0.3) {
				continue
			}
			w.note("ambush: "+w.moment.what, k.name)
			pick(w, []func(){
				func() { w.kill(k) },
				func() { w.loseDiskOf(k) },
				func() { w.cut(func(from, _ int) bool { return from == k.region }) },
				func() { w.cut(func(_, to int) bool { return to == k.region }) },
				w.powerCut,
			})()
		}
	}
}
