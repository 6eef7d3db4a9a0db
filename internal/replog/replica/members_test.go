package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A changingWorld drives the transcripts' world by lines of text, and adds the changes of members.
type changingWorld struct{ *world }

func startChangingWorld(t *testing.T, voters string) changingWorld {
	t.Parallel()
	w := changingWorld{&world{t: t, now: time.Second, decided: map[[2]uint64]string{}}}
	w.play("voters "+voters, "start "+voters, "run 4s")
	return w
}

func (w changingWorld) play(lines ...string) {
	for _, line := range lines {
		words := strings.Fields(line)
		w.do(words[0], words[1:])
	}
}

func (w changingWorld) submit(via string, p *nodev1.Proposal) {
	_, err := w.node(via).Submit(p)
	w.check(err)
}

// add makes a new keeper a standby, lists it in every config from now on, and starts it.
func (w changingWorld) add(via, name string) {
	w.nodes = append(w.nodes, &node{name: name})
	w.founders = append(slices.Clone(w.founders), &nodev1.Member{Name: name})
	w.submit(via, &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: name}}})
	w.play("run 1s", "start "+name, "run 3s")
}

func (w changingWorld) promote(via string, names ...string) {
	for _, name := range names {
		w.submit(via, &nodev1.Proposal{Kind: &nodev1.Proposal_Promote{Promote: name}})
	}
}

func (w changingWorld) proves(name string) bool {
	n := w.node(name)
	return n.Replica != nil && n.Proven() != 0 && n.now.Mono-n.Proven() < time.Second
}

func (w changingWorld) votersAre(via, want string) {
	w.t.Helper()
	var voters []string
	for _, m := range w.node(via).Status().Members {
		if m.Voter {
			voters = append(voters, m.Name)
		}
	}
	slices.Sort(voters)
	if got := strings.Join(voters, " "); got != want {
		w.t.Fatalf("the voters are %s, want %s", got, want)
	}
}

// If it moved, only a, b and c would know. Then b and c, which may lose their disks, and a, which no
// longer counts, could all forget it, and the five old voters would recover without all that followed.
func TestAVoteDoesNotMoveUntilMostVotersThatStayCanKnowOfIt(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.add("b", "a/2")
	w.play("cut d e", "run 3s")
	w.promote("b", "a/2")
	w.play("run 5s")
	w.votersAre("b", "a b c d e")
	w.play("heal d", "run 5s")
	w.votersAre("b", "a/2 b c d e")
}

func TestAReplacedVoterCountsUntilMostVotersThatStayKnowOfIt(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.add("b", "a/2")
	away := slices.DeleteFunc([]string{"c", "d", "e"}, func(name string) bool { return w.node(name).leading() })[:2]
	w.promote("b", "a/2")
	w.do("cut", away) // they still seem to be in touch when the move begins
	w.play("run 5s")
	w.votersAre("b", "a a/2 b c d e")
	w.play("heal "+away[0], "run 3s")
	w.votersAre("b", "a/2 b c d e")
}

func TestDeadVotersAreReplacedThoughAnotherMoveMustWait(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	for _, standby := range []string{"a/2", "d/2", "e/2"} {
		w.add("b", standby)
	}
	w.play("kill d e", "run 3s")
	w.promote("b", "a/2")
	w.play("run 2s")
	w.promote("b", "d/2", "e/2")
	w.play("run 10s")
	w.votersAre("b", "a/2 b c d/2 e/2")
}

func TestTheOnlyVoterCanHandOnItsVote(t *testing.T) {
	w := startChangingWorld(t, "a")
	w.add("a", "a/2")
	w.promote("a", "a/2")
	w.play("run 5s")
	w.votersAre("a/2", "a/2")
	if !w.proves("a/2") {
		t.Error("the new voter gives no proofs")
	}
}

func TestAnOldDiskCatchesUpThoughAllTheOtherKeepersAreNew(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("back-up a")
	for _, old := range []string{"b", "c"} {
		w.add("a", old+"/2")
		w.promote("a", old+"/2")
		w.play("run 4s", "kill "+old, "run 2s")
		w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: old}})
	}
	w.play("propose a change", "run 2s")
	w.votersAre("a", "a b/2 c/2")
	w.play("kill a", "put-back a", "start a", "run 10s")
	if a := w.node("a"); !w.proves("a") || !slices.Contains(a.disk.payloads, "change") {
		t.Errorf("it is %s", a.describe())
	}
}

func TestAKeeperFromBeforeARestoreIsNotCurrent(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	restore := func(names ...string) Status {
		for _, name := range names {
			w.doTo("kill", w.node(name))
			w.node(name).disk = disk{position: Genesis(history, EntryID{9, 1 << 20}, w.founders)}
			w.doTo("start", w.node(name))
		}
		w.play("run 3s")
		return w.node("e").Status()
	}
	if s := restore("a", "b"); s.Standing != current || s.WaitingFor != "" {
		t.Errorf("most voters are of its history, and it is %+v", s)
	}
	if s := restore("c"); s.Standing == current || !strings.Contains(s.WaitingFor, "empty its data folder") {
		t.Errorf("most voters are of another history, and it is %+v", s)
	}
}

// losesFourDisksAfterTwoMoves leaves the five first voters with no word of the moves, nor of a change that followed them.
func losesFourDisksAfterTwoMoves(t *testing.T, loseDemoted, down string, then ...string) changingWorld {
	w := startChangingWorld(t, "a b c d e")
	w.play("back-up a b c d", "cut e", "run 3s")
	w.add("c", "a/2")
	w.add("c", "b/2")
	w.promote("c", "a/2", "b/2")
	w.play("run 8s", "propose c revocation", "run 2s")
	w.votersAre("c", "a/2 b/2 c d e")
	w.play("kill a b c d "+down, loseDemoted+" a b", "put-back c d", "run 2s", "kill e", "heal e", "start a b c d e")
	w.play(then...)
	for range 1000 {
		clear(w.decided) // or the world would report each entry of a fork
		w.step()
	}
	for _, n := range w.nodes {
		if w.proves(n.name) && !slices.Contains(n.disk.payloads, "revocation") {
			t.Errorf("%s lacks the revocation: %s", n.name, n.describe())
		}
	}
	return w
}

func TestOldVotersDoNotRecoverPastANewOneThatIsUp(t *testing.T) {
	losesFourDisksAfterTwoMoves(t, "wipe", "a/2")
}

func TestOldVotersDoNotRecoverPastANewOneWhoseLinksComeUpLast(t *testing.T) {
	losesFourDisksAfterTwoMoves(t, "wipe", "a/2", "cut b/2", "run 1500ms", "heal b/2")
}

func TestOldVotersWithOldDisksDoNotRecoverPastANewOneWhoseLinksComeUpLast(t *testing.T) {
	losesFourDisksAfterTwoMoves(t, "put-back", "a/2", "cut b/2", "run 1500ms", "heal b/2")
}

func TestOldVotersDoNotRecoverPastNewOnesThatAreDown(t *testing.T) {
	w := losesFourDisksAfterTwoMoves(t, "wipe", "a/2 b/2", "run 4s", "kill a b c d e", "start a c d e", "run 4s", "start b")
	if advice := w.node("c").Status().WaitingFor; !strings.HasPrefix(advice, "a/2, b/2, which") {
		t.Errorf("it waits for %s", advice)
	}
	w.play("start a/2 b/2", "run 10s")
	if c := w.node("c"); !w.proves("c") || !slices.Contains(c.disk.payloads, "revocation") {
		t.Errorf("the new voters are back, and it is %s", c.describe())
	}
}

func TestAVouchEndsTheWaitForStandbysThatNeverVoted(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.add("c", "a/2")
	w.add("c", "b/2")
	w.play("kill a b c d e a/2 b/2", "wipe c", "start a b c d e", "run 6s")
	if !w.proves("c") {
		t.Fatalf("one disk is lost, in a region with no standby, and it is %s", w.node("c").describe())
	}
	// This is just what they would hear if a had handed on its vote, and b had been down as its own moved.
	w.play("kill a b c d e", "wipe a", "start a b c d e", "run 6s")
	if advice := w.node("c").Status().WaitingFor; w.proves("c") || !strings.HasPrefix(advice, "a/2, b/2, which") {
		t.Fatalf("one disk is lost, and it is %s", w.node("c").describe())
	}
	if w.play("vouch c", "run 5s"); !w.proves("a") {
		t.Fatalf("after a vouch, it is %s", w.node("a").describe())
	}
	w.play("kill a b c d e", "wipe a b", "start a b c d e", "run 5s", "vouch c", "run 5s")
	if a := w.node("a"); !w.proves("a") || a.disk.position.Losses != 0 {
		t.Errorf("it is %s, at %v", a.describe(), a.disk.position)
	}
}

// They hold, and hear, just what they would after a power cut. journal/bugs/l3-demoted-voter.md has the argument.
func TestOldVotersThatAllHaveOldDisksDoNotRecoverPastNewOnesThatAreDown(t *testing.T) {
	if knownbug.Shows(t, "L3", "lacks the revocation") {
		return
	}
	losesFourDisksAfterTwoMoves(t, "put-back", "a/2 b/2")
}

// Only c and d, of the voters, lose anything. The first demoted keeper's disk is whole, but it was down when its vote moved.
func TestOldVotersDoNotRecoverPastNewOnesThoughADemotedKeeperMissedItsMove(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.add("c", "a/2")
	w.add("c", "b/2")
	w.play("back-up c d", "kill a e", "run 3s")
	w.promote("c", "a/2")
	w.play("run 4s")
	w.promote("c", "b/2")
	w.play("run 8s", "propose c revocation", "run 2s")
	w.votersAre("c", "a/2 b/2 c d e")
	clear(w.decided)
	w.play("kill b c d a/2 b/2", "wipe b", "put-back c d", "start a b c d e", "run 10s")
	if c := w.node("c"); w.proves("c") && !slices.Contains(c.disk.payloads, "revocation") {
		t.Errorf("c lacks the revocation: %s", c.describe())
	}
}

func (w changingWorld) demote(via string, regions ...string) {
	for _, region := range regions {
		w.submit(via, &nodev1.Proposal{Kind: &nodev1.Proposal_DemoteRegion{DemoteRegion: region}})
	}
}

// The members list three voters throughout, but Raft follows them one region at a time.
func TestAVoteIsNotGivenUpBeforeTheOneThatMakesUpForItCounts(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.add("b", "d")
	w.submit("b", &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: "e"}}})
	w.play("run 300ms") // the leader now rests for a second, and so finds both of the next changes at once
	w.promote("b", "d")
	w.demote("b", "a")
	for range 200 {
		w.play("run 50ms")
		if voters := len(w.node("b").decided.conf.Voters); voters < LeastVoters {
			t.Fatalf("Raft has %d voters, and cannot lose one", voters)
		}
	}
	w.votersAre("b", "b c d")
}

// Nobody listens to a keeper that is no member, so a recovery would wait for such a voter for ever.
func TestAKeeperGetsNoVoteWhileItsRemovalIsInTheLog(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 10 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			w := startChangingWorld(t, "a b c")
			leader := w.node("a").leader()
			w.add(leader, "a/2")
			w.play("run " + (delay % TickEvery).String())
			w.promote(leader, "a/2")
			w.play("run " + (delay / 5).String())
			w.promote(leader, "a")
			w.submit(leader, &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: "a/2"}})
			w.play("kill a/2", "run 500ms")
			if at := w.node("b").decided; at.votes(ID("a/2")) && at.member("a/2") == nil {
				t.Error("a/2 votes, and is no member")
			}
		})
	}
}
