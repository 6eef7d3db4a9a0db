package main

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// These hold what outlasts restarts to docs/limits.md.

// restart stops some nodes cleanly and together, and starts them again after a while.
func (r *run) restart(down time.Duration, nodes ...*process) {
	for _, p := range nodes {
		p.stop(10*time.Second, func(bool) { r.after(down, func() { p.restart() }) })
	}
	r.runFor(down + 15*time.Second)
}

// deploys has the ways to restart every gate.
var deploys = map[string]func(r *run){
	"none": func(*run) {},
	"in turn": func(r *run) {
		for _, p := range r.where((*process).takesCalls) {
			r.restart(time.Second, p)
		}
	},
	"together": func(r *run) { r.restart(time.Minute, r.where((*process).takesCalls)...) },
}

func TestASlowBucketKeepsItsUnitsThroughADeploy(t *testing.T) {
	for name, deploy := range deploys {
		r := story([]int{2, 2, 2}, bucket(1, 24*time.Hour, 90))
		for i := range 30 {
			r.call(r.seated[i%3][i%2], 0, 1)
			r.runFor(200 * time.Millisecond)
		}
		deploy(r)
		if paid := r.spendAll(r.running(0, gate)[0], 0); paid < 59 || paid > 60 {
			t.Errorf("with the deploy %q, %d of 60 were paid", name, paid)
		}
	}
}

func TestALearntHomeOutlastsSilenceAndADeploy(t *testing.T) {
	for name, deploy := range deploys {
		t.Run(name, func(t *testing.T) {
			if name == "together" && knownbug.Shows(t, "a-stop-forgets-learnt-homes", "of a burst of 900 were paid") {
				return
			}
			r := story(slices.Repeat([]int{2}, regions), window(1000, time.Minute))
			for range 8 {
				r.burst(r.seated[2][0], 0, 100)
				r.runFor(100 * time.Millisecond)
			}
			r.runFor(15 * time.Second)
			deploy(r)
			r.runUntil(r.start + 10*time.Minute + 20*time.Second)
			if paid := r.burst(r.running(2, gate)[0], 0, 900); paid < 900 {
				t.Errorf("%d of a burst of 900 were paid", paid)
			}
		})
	}
}

// No node can have spent any of it, since the last horizon ends before it begins. In the control they are back by then.
func TestAWindowThatBeginsWhileEveryNodeIsDeadCanBeSpent(t *testing.T) {
	t.Parallel()
	knownbug.WithControl(t, func(t *testing.T, isAcross bool) {
		if isAcross && knownbug.Shows(t, "dead-lines-are-dealt-a-new-window", "of 100 were paid") {
			return
		}
		const down = 15 * time.Second
		r, before := story([]int{2, 2, 2}, window(100, time.Hour)), time.Minute
		if isAcross {
			before = 10 * time.Second
		}
		r.runUntil(r.start + time.Hour - before)
		all := slices.Clone(r.processes)
		for _, p := range all {
			p.kill(true)
		}
		r.log.leaderlessUntil = r.now + down
		r.runFor(down)
		for _, p := range all {
			p.restart()
		}
		r.runFor(time.Minute)
		if paid := r.spendAll(r.running(0, gate)[0], 0); paid != 100 {
			t.Errorf("%d of 100 were paid", paid)
		}
	})
}
