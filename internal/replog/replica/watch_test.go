package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A slowWorld is the transcripts' world with links that may be slow, or lose a kind of message. lab/sim plays the same at random.
type slowWorld struct {
	*world
	delay func(from string, s Send) time.Duration // negative if the message is lost
	held  []heldLetter
}

type heldLetter struct {
	letter
	due time.Duration
}

// startSlowWorld starts five regions, each with a standby if standbys is set, and returns the voters with the leader first.
func startSlowWorld(t *testing.T, standbys bool) (*slowWorld, []string) {
	t.Parallel()
	w := &slowWorld{world: &world{t: t, now: time.Second, decided: map[[2]uint64]string{}}}
	voters := []string{"a", "b", "c", "d", "e"}
	w.do("voters", voters)
	if standbys {
		for _, name := range voters {
			w.nodes = append(w.nodes, &node{name: name + "/2"})
			w.founders = append(w.founders, &nodev1.Member{Name: name + "/2"})
		}
	}
	for _, n := range w.nodes {
		w.doTo("start", n)
	}
	w.delay = func(string, Send) time.Duration { return 0 }
	w.run(6 * time.Second)
	leader := slices.Index(voters, w.node("a").Status().Leader)
	if leader < 0 {
		t.Fatal("nobody leads")
	}
	voters[0], voters[leader] = voters[leader], voters[0]
	return w, voters
}

// run lets time pass. Regions are 140 ms apart there and back, beside any delay.
func (w *slowWorld) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		for _, l := range w.inFlight {
			if extra := w.delay(l.from.name, l.Send); extra >= 0 && region(l.from.name) == region(l.To) {
				w.held = append(w.held, heldLetter{l, w.now + extra})
			} else if extra >= 0 {
				w.held = append(w.held, heldLetter{l, w.now + extra + 60*time.Millisecond})
			}
		}
		w.inFlight = nil
		w.held = slices.DeleteFunc(w.held, func(l heldLetter) bool {
			if l.due <= w.now {
				w.inFlight = append(w.inFlight, l.letter)
			}
			return l.due <= w.now
		})
		w.step()
	}
}

func (w *slowWorld) lose(lost func(from string, s Send) bool) {
	w.delay = func(from string, s Send) time.Duration {
		if lost(from, s) {
			return -1
		}
		return 0
	}
}

// saves checks that each of some keepers acknowledges a change within 10 s.
func (w *slowWorld) saves(change string, keepers ...string) {
	w.t.Helper()
	w.printed.Reset()
	for _, name := range keepers {
		w.do("propose", []string{name, change})
	}
	waits := func(name string) bool {
		return !strings.Contains(w.printed.String(), " "+name+` acknowledges "`+change)
	}
	for end := w.now + 10*time.Second; slices.ContainsFunc(keepers, waits); w.run(TickEvery) {
		if name := keepers[slices.IndexFunc(keepers, waits)]; w.now >= end {
			w.t.Fatalf("%s has saved nothing in 10 s: %+v", name, w.node(name).Status())
		}
	}
}

func (w *slowWorld) stillLeads(name string) {
	w.t.Helper()
	if n := w.node(name); !n.leading() || n.watch.deposed != 0 {
		w.t.Errorf("%s was deposed, though it served a majority", name)
	}
}

func TestARegionWithAStandbyAndOneSlowLinkSavesThroughAnother(t *testing.T) {
	w, voters := startSlowWorld(t, true)
	w.delay = func(from string, s Send) time.Duration {
		if region(from) == voters[1] && region(s.To) == voters[0] {
			return 1200 * time.Millisecond
		}
		return 0
	}
	w.run(3 * time.Second)
	w.saves("change", voters[1], voters[1]+"/2")
	w.stillLeads(voters[0])
}

func TestAKeeperTriesEachWayToTheLeaderUntilOneWorks(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	w.lose(func(from string, s Send) bool { return s.Bulk && from == voters[1] && s.To != voters[4] })
	for range 3 {
		w.saves("change", voters[1])
		w.run(5 * time.Second)
	}
	w.stillLeads(voters[0])
}

func TestALeaderThatBecomesSlowByDegreesIsReplaced(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	for extra := time.Duration(0); extra <= 1200*time.Millisecond; extra += 100 * time.Millisecond {
		w.delay = func(from string, _ Send) time.Duration {
			if from == voters[0] {
				return extra
			}
			return 0
		}
		w.run(200 * time.Millisecond)
	}
	w.run(2 * time.Second)
	w.saves("change", voters[1:]...)
}

func TestALeaderThatLosesALaneIsReplaced(t *testing.T) {
	for name, lost := range map[string]func(leader, from string, s Send) bool{
		"outwards": func(leader, from string, s Send) bool { return s.Bulk && from == leader },
		"inwards":  func(leader, _ string, s Send) bool { return s.Bulk && s.To == leader },
		"inwards, and only for what is large": func(leader, _ string, s Send) bool {
			return s.To == leader && len(s.Message.GetForward().GetProposal()) > 1400
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, voters := startSlowWorld(t, false)
			w.lose(func(from string, s Send) bool { return lost(voters[0], from, s) })
			w.saves(strings.Repeat("x", 2000), voters[1])
			w.saves("change", voters[1:]...)
		})
	}
}

func TestAMinorityCannotDeposeALeader(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	w.lose(func(from string, s Send) bool { return s.Bulk && slices.Contains(voters[3:], from) })
	w.run(15 * time.Second)
	w.stillLeads(voters[0])
}

func TestKeepersThatWerePausedTogetherBlameNobody(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	for _, name := range voters {
		w.do("propose", []string{name, "change"})
	}
	w.now += 5 * time.Second
	w.run(5 * time.Second)
	for _, n := range w.nodes {
		if n.watch.verdict.leader != "" {
			t.Errorf("%s deposed %s", n.name, n.watch.verdict.leader)
		}
	}
}

func TestAPeerThatFailsUsIsNotAskedFirstAgain(t *testing.T) {
	for name, fail := range map[string]func(s *solo, asked string){
		"it does not answer": func(*solo, string) {},
		"its snapshot fails": func(s *solo, asked string) {
			s.receiveFetched(s.peer(asked), marshal(&pb.Message{Type: pb.MsgSnap.Enum(), Index: new(s.committed())}))
			s.Pulled(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, asked := start(t), map[string]bool{}
			for range 40 {
				s.hear(&nodev1.Report{Commit: 9}, voters...)
				for _, send := range s.sent {
					if send.Message.GetFetch() != nil {
						asked[send.To] = true
						fail(s, send.To)
					}
				}
				s.sent = nil
			}
			if len(asked) != len(voters) {
				t.Errorf("in 4 s it asked only %v", asked)
			}
		})
	}
}

// When machines are starved, keepers fall out of touch with everyone, and an election would only add to the wait.
func TestKeepersThatWereAllOutOfTouchBlameNobody(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	for _, extra := range []time.Duration{200, 400, 600, 600, 600, 600, 600, 600, 400, 200, 0, 0, 0} {
		w.delay = func(string, Send) time.Duration { return extra * time.Millisecond }
		w.run(time.Second)
	}
	w.stillLeads(voters[0])
}

// A keeper returns from a cut with a backlog, and its lane to the leader loses that. Hedging then gets one proposal through
// in each round trip. That must not pass for the route's progress, or the rest are not sent again.
func TestProposalsThatWereLostBehindAHedgedOneAreSentAgain(t *testing.T) {
	for lostFor := time.Second; lostFor <= 3*time.Second; lostFor += time.Second / 2 {
		t.Run(lostFor.String(), func(t *testing.T) {
			w, voters := startSlowWorld(t, false)
			w.lose(func(from string, s Send) bool { return from == voters[1] || s.To == voters[1] })
			for i := range 60 {
				w.do("propose", []string{voters[1], fmt.Sprint("earlier", i)})
				w.run(250 * time.Millisecond)
			}
			w.lose(func(from string, s Send) bool {
				return from == voters[1] && s.To == voters[0] && s.Message.GetForward() != nil
			})
			w.run(lostFor)
			w.lose(func(string, Send) bool { return false })
			healed := w.now
			if w.saves("revocation", voters[1]); w.now-healed > 2*resendAfter {
				t.Errorf("it was saved %v after the lane had healed", w.now-healed)
			}
		})
	}
}

// The same, but the lane stays broken. Hedging keeps pace with a backlog that was made slowly, so the keeper falls no further behind.
// It must leave the route all the same.
func TestAKeeperLeavesARouteWhileOnlyItsHedgesGetThrough(t *testing.T) {
	for _, every := range []time.Duration{250 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		for lost, is := range map[string]func(Send) bool{
			"proposals": func(s Send) bool { return s.Message.GetForward() != nil },
			"bulk":      func(s Send) bool { return s.Bulk },
		} {
			t.Run(fmt.Sprint(lost, "/", every), func(t *testing.T) {
				w, voters := startSlowWorld(t, false)
				w.lose(func(from string, s Send) bool { return from == voters[1] || s.To == voters[1] })
				for i := range 15 * time.Second / every {
					w.do("propose", []string{voters[1], fmt.Sprint("earlier", int(i))})
					w.run(every)
				}
				// Whichever peer it hears first, it has settled on the leader before anything gets through.
				w.lose(func(from string, s Send) bool { return from == voters[1] && s.Message.GetForward() != nil })
				w.run(time.Second)
				w.lose(func(from string, s Send) bool { return from == voters[1] && s.To == voters[0] && is(s) })
				w.saves("revocation", voters[1])
				w.stillLeads(voters[0])
			})
		}
	}
}
