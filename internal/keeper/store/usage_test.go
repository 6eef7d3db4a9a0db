package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func aboutUsage(c *nodev1.UsageCommand) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_Usage{Usage: c}}
}

func (r *rig) today() int64 { return r.time / (24 * time.Hour).Milliseconds() }

// entering makes the command that enters some parts of one stream in a version of today's sheet.
func (r *rig) entering(follows, first, last uint64) *nodev1.UsageCommand {
	return &nodev1.UsageCommand{
		Epoch: history, Deadline: r.time, Drafts: []*nodev1.SheetName{{Number: r.today(), Id: 1, Version: last}},
		Runs: []*nodev1.UsageRun{{Stream: 9, Follows: follows, First: first, Last: last, Day: r.today()}},
	}
}

func TestTheStoreTakesEachPartOnceAndInOrder(t *testing.T) {
	r := open(t, vfs.NewMem())
	version := r.saves(putTenant("acme")).Version
	if r.saves(aboutUsage(r.entering(0, 1, 2))).Version != version {
		t.Error("usage made a version of the policy")
	}
	late, elsewhen := r.entering(2, 3, 3), r.entering(2, 3, 3)
	late.Deadline--
	elsewhen.Epoch++
	before := r.rows()
	for name, c := range map[string]*nodev1.UsageCommand{
		"a repeat": r.entering(0, 1, 2), "an overlap": r.entering(1, 2, 3), "a gap": r.entering(3, 4, 4), "a late command": late, "another epoch's": elsewhen,
	} {
		if r.do(aboutUsage(c)).Refusal == nil || r.rows() != before {
			t.Errorf("%s was taken", name)
		}
	}
	r.saves(aboutUsage(r.entering(0, 7, 7))) // the gate has no earlier part left
}

func TestAStreamIsRememberedForAsLongAsItsDay(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(aboutUsage(r.entering(0, 1, 1)))
	for _, step := range []struct{ days, left int }{{431, 1}, {3, 0}} {
		r.pass(time.Duration(step.days) * 24 * time.Hour)
		r.saves(aboutUsage(new(nodev1.UsageCommand)))
		r.view(func(v *View) {
			if sheets := len(slices.Collect(v.UsageSheets())); sheets != step.left || v.UsageEntered(9) != uint64(step.left) {
				t.Errorf("after %d more days there are %d sheets, and the stream is at %d", step.days, sheets, v.UsageEntered(9))
			}
		})
	}
}

func TestOnlyAGateThatHasStoppedIsForgotten(t *testing.T) {
	r := open(t, vfs.NewMem())
	tell := func(news ...*nodev1.UsageReporter) { r.saves(aboutUsage(&nodev1.UsageCommand{Reporters: news})) }
	left := func() (names []string) {
		r.saves(aboutUsage(&nodev1.UsageCommand{Gone: []string{"blocked", "crashed", "mute", "stopped"}}))
		r.view(func(v *View) {
			for _, gate := range v.UsageGates() {
				if !gate.Done {
					names = append(names, gate.Name)
				}
			}
		})
		return names
	}
	tell(&nodev1.UsageReporter{Name: "blocked", Through: r.time}, &nodev1.UsageReporter{Name: "mute", Leased: r.time})
	r.pass(time.Hour)
	tell(
		&nodev1.UsageReporter{Name: "blocked", Leased: r.time}, &nodev1.UsageReporter{Name: "mute", Leased: r.time},
		&nodev1.UsageReporter{Name: "crashed", Through: r.time}, &nodev1.UsageReporter{Name: "stopped", Through: r.time, Done: true},
	)
	tell(&nodev1.UsageReporter{Name: "stopped", Leased: r.time}, &nodev1.UsageReporter{Name: "stopped", Through: r.time - 1}) // old news
	if got := left(); !slices.Equal(got, []string{"blocked", "crashed", "mute"}) {
		t.Errorf("at first bills wait for %v", got)
	}
	r.pass(GateGoneAfter + time.Second)
	if got := left(); !slices.Equal(got, []string{"blocked", "crashed", "mute"}) {
		t.Errorf("later they wait for %v", got)
	}
}
