package gate

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
)

func shadow(l *tollgatev1.Limit) *tollgatev1.Limit {
	l = proto.CloneOf(l)
	l.Shadow = true
	return l
}

// trials has a limit of ten calls, of each kind that is counted in its own way.
var trials = map[string]*tollgatev1.Limit{
	"a window":  {Name: "trial", Limit: 10, WindowSeconds: 60},
	"a subject": {Name: "trial", Limit: 10, WindowSeconds: 60, Per: "key", Scope: "region"},
}

func TestAShadowCountsWhatItWouldRefuseAndStaysSpentWhenItIsEnforced(t *testing.T) {
	for name, trial := range trials {
		inRegion(t, name, func(r region) {
			for _, g := range []*member{r.bank, r.gate, r.front} {
				for range 8 {
					if w := g.wantIn(policy.Allowed, 0, bank.HopTimeout).Windows; len(w) != 1 || string(w[0].Name) != "api" {
						r.Errorf("the windows are %+v", w)
					}
				}
			}
			over := func(g *member) float64 { return g.metric("gate_quota_shadowed_total") }
			if over(r.bank) != 0 || over(r.gate) != 6 || over(r.front) != 8 {
				r.Errorf("the shadow would have refused %v, %v and %v calls", over(r.bank), over(r.gate), over(r.front))
			}
			r.put(trial)
			r.gate.wantLeft(0)
			r.put(shadow(trial))
			r.gate.wantLeft(100 - 24)
		}, perMinute(100), shadow(trial))

		inRegion(t, name+" counts no call that is refused", func(r region) {
			r.gate.wantLeft(4, to("/narrow"))
			r.gate.burst(20, to("/narrow"))()
			r.put(trial)
			r.gate.wantLeft(6)
		}, &tollgatev1.Limit{Limit: 4, WindowSeconds: 60, PathPrefix: "/narrow"}, shadow(trial))
	}
}

func TestACallThatHopsForAShadowIsPaidForOnce(t *testing.T) {
	const calls, stall = 10, 2 * bank.HopTimeout
	for name, fault := range map[string]func(region){
		"with no fault":                  func(region) {},
		"its hop comes late":             func(r region) { r.gate.mute(stall) },
		"its receipt comes late":         func(r region) { r.gate.deafen(stall) },
		"the bank is silent":             func(r region) { r.bank.mute(stall) },
		"the gate is silent for seconds": func(r region) { r.gate.mute(3 * time.Second) },
		"the gate is deaf for seconds":   func(r region) { r.gate.deafen(3 * time.Second) },
	} {
		inRegion(t, name, func(r region) {
			for range calls { // after which the gate has units of its own
				r.gate.wantIn(policy.Allowed, 0, bank.HopTimeout)
			}
			fault(r)
			r.gate.wantIn(policy.Allowed, 0, bank.HopTimeout)
			time.Sleep(5 * time.Second)
			r.gate.wantLeft(1000 - calls - 1)
		}, perMinute(1000), shadow(trials["a subject"]))
	}
}

func TestAShadowChangesNoAnswer(t *testing.T) {
	const stall = 2 * bank.HopTimeout
	for name, trial := range trials {
		inRegion(t, name+", at a front whose receipt is lost", func(r region) {
			r.bank.mute(stall)
			r.front.wantIn(policy.Allowed, 0, bank.HopTimeout)
			time.Sleep(time.Second)
			r.put(trial)
			if left := r.front.drain(); left != 9 && left != 10 {
				r.Errorf("one call was counted as %d", 10-left)
			}
		}, shadow(trial))

		inRegion(t, name+", with no bank and no log", func(r region) {
			r.front.cutOff(true)
			r.gate.kill()
			r.bank.kill()
			r.front.wantIn(policy.Allowed, 0, 0)
		}, shadow(trial))

		inRegion(t, name+", beside a limit that the gate can pay", func(r region) {
			r.bank.mute(stall)
			for range 20 {
				r.gate.wantIn(policy.Allowed, 0, bank.HopTimeout)
			}
		}, perMinute(1e6), shadow(trial))

		inRegion(t, name+", nor a count, if the bank dies with its hop", func(r region) {
			r.bank.deafen(time.Minute)
			r.gate.wantIn(policy.Allowed, 0, bank.HopTimeout)
			r.bank.kill()
			time.Sleep(time.Minute) // for its purse to be written off
			const itsFloat = 2
			r.gate.wantLeft(2880 - 1 - itsFloat)
		}, &tollgatev1.Limit{Limit: 2880, WindowSeconds: 3600}, shadow(trial))

		inRegion(t, name+", with no room to wait", func(r region) {
			for _, places := range []int{0, 8} {
				for range 20 {
					c, a := callWith(0, 0), new(Answer)
					if c.Places = NewPlaces(places); !r.gate.Check(c, r.gate.Now(), a) {
						r.gate.Forgo(c, a)
					}
					if a.Reason != policy.Allowed || len(a.Windows) != 1 {
						r.Fatalf("with %d places, got %q and %+v", places, a.Reason, a.Windows)
					}
				}
			}
			if left := r.gate.call().Windows[0].Remaining; left != 1e6-41 {
				r.Errorf("41 calls have left %d", left)
			}
		}, perMinute(1e6), shadow(trial))

		inRegion(t, name+", beside a limit that only the bank can pay", func(r region) {
			r.bank.mute(stall)
			r.front.wantIn(policy.QuotaUnavailable, 0, bank.HopTimeout)
		}, perMinute(1e6), shadow(trial))
	}
}
