package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func (w changingWorld) version(name string) uint64 {
	at := w.node(name).disk.position
	return at.Index + at.Skipped
}

// leaderAndOthers puts a space before each of the others' names.
func (w changingWorld) leaderAndOthers() (leader, others string) {
	for _, n := range w.nodes {
		if n.leading() {
			leader = n.name
		} else {
			others += " " + n.name
		}
	}
	return leader, others
}

func TestVersionsGoByTheTimeOnlyOnceMostVotersHaveRestarted(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	for _, pair := range []string{"a b", "c d", "e a", "d e"} {
		w.play("kill "+pair, "run 3s", "start "+pair, "run 3s")
	}
	if at := w.node("a").disk.position; at.Resumed != 0 || at.Skipped > termGap*at.Term {
		t.Errorf("most voters ran throughout, and the log is at %v", at)
	}
	w.play("kill a b c", "start a b c", "run 5s")
	if at := w.node("e").disk.position; at.Resumed == 0 || at.Losses != 0 || at.Timekeeping.Era != 0 {
		t.Errorf("after a recovery the log is at %v", at)
	}
}

func TestNoVersionIsUsedAgainAfterRollbacksOfEveryDisk(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("back-up a b c", "run 2s")
	for range 3 {
		reached := w.version("a")
		clear(w.decided)
		w.play("kill a b c", "put-back a b c", "start a b c", "run 5s")
		if at := w.node("a").disk.position; !w.proves("a") || at.Resumed <= reached {
			t.Fatalf("the lost past reached version %d, and the log is at %v", reached, at)
		}
	}
}

func TestVersionsAreSkippedThoughTheLeaderSleptThroughARollback(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	leader, others := w.leaderAndOthers()
	n := w.node(leader)
	asleep := n.Replica
	w.play("back-up"+others, "kill "+leader, "run 5s")
	reached := max(w.version("a"), w.version("b"))
	clear(w.decided)
	w.play("kill"+others, "put-back"+others, "start"+others)
	n.Replica = asleep
	w.play("run 8s")
	if at := n.disk.position; !w.proves(leader) || at.Resumed <= reached {
		t.Errorf("the lost past reached version %d, and the log is at %v", reached, at)
	}
}

// The leader's backup ends in entries that it could not commit. The lost past replaced them, and the recovery commits them before its skip.
func TestNoVersionIsUsedAgainThoughAnOldDiskEndsInUncommittedEntries(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	meanings, tail := map[uint64]string{}, 0
	w.applies = func(e Entry) {
		version, is := e.Index+e.Skipped, fmt.Sprintf("%s %d %d %q", e.Member, e.Incarnation, e.Seq, e.Payload)
		if was, used := meanings[version]; used && was != is {
			t.Fatalf("version %d has two meanings: %s, and %s", version, was, is)
		}
		if meanings[version] = is; string(e.Payload) == "uncommitted" {
			tail++
		}
	}
	leader, others := w.leaderAndOthers()
	w.play("cut " + leader)
	for range 40 {
		w.play("propose " + leader + " uncommitted")
	}
	w.play("run 200ms", "back-up a b c", "run 2s", "propose "+strings.Fields(others)[0]+" lost", "run 200ms", "heal "+leader, "run 2s")
	reached := w.version(leader)
	clear(w.decided)
	tail = 0
	w.play("kill a b c", "put-back a b c", "start a b c", "run 5s")
	if at := w.node("a").disk.position; tail != 3*40 || at.Resumed <= reached {
		t.Errorf("%d of the old entries were applied; the lost past reached version %d, and the log is at %v", tail, reached, at)
	}
}

// A proof or a seal may name an entry from before the last election, and must still name its very version.
func TestIndexesAndVersionsTranslateExactlyAcrossElections(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	versions := map[uint64]uint64{}
	w.applies = func(e Entry) { versions[e.Index] = e.Index + e.Skipped }
	for range 3 {
		leader, _ := w.leaderAndOthers()
		w.play("run 1s", "cut "+leader, "run 3s", "heal "+leader, "run 2s")
	}
	w.applies = nil
	w.play("run 1s")
	a := w.node("a")
	if a.applied.Skipped < 3*termGap {
		t.Fatalf("after three elections the log is at %v", a.applied.Position)
	}
	for index, version := range versions {
		if a.VersionAtMost(index) != version || a.VersionAtLeast(index) != version || a.IndexAtLeast(version) != index {
			t.Fatalf("entry %d has version %d, and is translated by %v", index, version, a.skips)
		}
	}
	if at := a.applied; a.IndexAtLeast(at.SkippedAt+at.Skipped-1) != at.SkippedAt {
		t.Errorf("a version that was skipped is taken for an earlier entry's, by %v", a.skips)
	}
}

func TestOpenWindowsAreClosedOnlyWhenMostDisksAreKnownToBeLost(t *testing.T) {
	for name, c := range map[string]struct {
		script []string
		closes bool
	}{
		"three disks are lost":             {[]string{"wipe c d e", "start a b c d e", "run 5s", "vouch a"}, true},
		"and the one vouched for restarts": {[]string{"wipe c d e", "start a b c d e", "run 5s", "vouch a", "run 100ms", "kill a", "start a"}, true},
		"one is lost, and two are away":    {[]string{"wipe c", "start a b c", "run 5s", "vouch a b", "run 1s", "vouch c"}, true},
		"two are away":                     {[]string{"start a b c", "run 5s", "vouch a b c"}, false},
		"two are lost":                     {[]string{"wipe d e", "start a b c d e", "run 1s", "vouch a b c"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			w.play("kill a b c d e")
			stopped := w.clock().Wall / int64(time.Millisecond)
			w.play(c.script...)
			w.play("run 8s")
			at := w.node("b").disk.position
			used := logtime.Used(at)
			if closed := len(used) == 1 && used[0].To >= stopped && used[0].To < at.Time; !w.proves("b") || closed != c.closes || !c.closes && at.Timekeeping.Era != 0 {
				t.Fatalf("it is %s, at %v", w.node("b").describe(), at)
			}
			w.play("kill a b c d e", "start a b c d e", "run 8s")
			if now := w.node("b").disk.position; !w.proves("b") || now.Timekeeping.Era != at.Timekeeping.Era {
				t.Errorf("a later power cut took the log from %v to %v", at, now)
			}
		})
	}
}

func TestAVouchSaysWhetherItClosesTheOpenWindows(t *testing.T) {
	for name, c := range map[string]struct {
		script []string
		closes bool
	}{
		"three disks are lost":       {[]string{"wipe c d e", "start a b c d e"}, true},
		"and those are yet to start": {[]string{"wipe c d e", "start a b"}, true},
		"two are away":               {[]string{"start a b c"}, false},
		"two are lost":               {[]string{"wipe d e", "start a b c d e"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			w.play("kill a b c d e")
			w.play(append(c.script, "run 5s")...)
			w.play("vouch a")
			said := w.node("a").ClosesWindows()
			for _, n := range w.nodes {
				if n.Replica == nil {
					w.play("start " + n.name)
				}
			}
			w.play("run 8s")
			if closed := len(logtime.Used(w.node("a").disk.position)) > 0; !w.proves("a") || said != c.closes || closed != c.closes {
				t.Errorf("it said %v, and the log is at %v", said, w.node("a").disk.position)
			}
		})
	}
}

// Every majority of four voters includes one of the two that remain.
func TestAVouchForHalfOfTheDisksClosesNoWindow(t *testing.T) {
	for name, c := range map[string]struct {
		voters, lost string
		closes       bool
	}{
		"one of two": {"a b", "b", false}, "two of four": {"a b c d", "c d", false}, "three of four": {"a b c d", "b c d", true},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, c.voters)
			w.play("propose b saved", "run 1s", "kill "+c.lost, "wipe "+c.lost, "run 3s", "start "+c.lost, "run 5s", "vouch a")
			said := w.node("a").ClosesWindows()
			w.play("run 8s")
			b := w.node("b")
			if closed := len(logtime.Used(b.disk.position)) > 0; !w.proves("b") || len(b.disk.payloads) != 1 || closed != c.closes || said != c.closes {
				t.Errorf("it said %v, and is %s, at %v", said, b.describe(), b.disk.position)
			}
		})
	}
}

// It hears just what it would had the others been cut off from it, gone on, and lost their disks later.
func TestAVouchForTheLeadersOwnDiskClosesNoWindow(t *testing.T) {
	if knownbug.Shows(t, "C14", "nothing was lost") {
		return
	}
	w := startChangingWorld(t, "a b c")
	leader, others := w.leaderAndOthers()
	w.play("kill"+others, "wipe"+others, "run 3s", "start"+others, "run 5s", "vouch "+leader, "run 8s")
	if used := logtime.Used(w.node(leader).disk.position); len(used) > 0 {
		t.Errorf("nothing was lost, and the windows of %v are closed", used)
	}
}

func TestASecondRestoreGoesOnAboveTheFirstThoughItsMachinesClockIsBehind(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	backup := w.node("a").disk.position
	for i, behind := range []time.Duration{0, time.Minute, 50 * 365 * 24 * time.Hour} {
		reached := w.version("b")
		w.play("kill a b c", "wipe a b c")
		at := Genesis(history+uint64(i), EntryID{backup.Term + 1, VersionAfter(backup, (w.clock().Wall-int64(behind))/1e6)}, w.founders)
		logtime.Restore(at, backup)
		w.node("a").disk.position = at
		w.play("start a b c", "run 5s")
		if at := w.node("b").disk.position; !w.proves("b") || w.version("b") <= reached {
			t.Fatalf("the last history reached version %d, and the log is at %v", reached, at)
		}
	}
}

// The backup's version goes by the time, so even a margin above it would be ahead of the true time.
func TestEachRestoreOfAFreshBackupLeavesRoomForTheNext(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("kill a b c", "start a b c", "run 5s")
	backup := w.node("a").disk.position
	for i := range 10 {
		w.play("run 2s")
		reached := w.version("b")
		w.play("kill a b c", "wipe a b c")
		w.node("a").disk.position = Refound(history+uint64(i), backup, 0, w.founders)
		w.applies = func(e Entry) {
			if version := e.Index + e.Skipped; version <= reached {
				t.Fatalf("the last history reached version %d, and restore %d uses %d", reached, i, version)
			}
		}
		if w.play("start a b c", "run 5s"); !w.proves("b") {
			t.Fatalf("it is %s", w.node("b").describe())
		}
	}
}

// The survivor is cut off at each moment of the recovery that it allowed. So its disk may end in that recovery's own closing, which says nothing of what came after.
func TestASecondVouchForOneDiskClosesTheWindowsAgain(t *testing.T) {
	wentOn := 0
	for cutAfter := 150 * time.Millisecond; cutAfter <= 350*time.Millisecond; cutAfter += messageDelay {
		w := changingWorld{&world{t: t, now: time.Second, decided: map[[2]uint64]string{}}}
		w.play("voters a b c", "start a b c", "run 4s", "kill a b c", "wipe b c", "start a b c", "run 3s")
		if w.play("vouch a", "run "+cutAfter.String(), "cut a", "run 6s"); !w.proves("b") {
			continue
		}
		wentOn++
		lostUntil := w.clock().Wall / 1e6
		clear(w.decided)
		w.play("kill b c", "wipe b c", "heal a", "start b c", "run 3s", "vouch a", "run 5s")
		if used := logtime.Used(w.node("b").disk.position); !w.proves("b") || len(used) == 0 || used[0].To < lostUntil {
			t.Errorf("it was cut off after %v; the lost past ran until %d, and the windows of %v are closed", cutAfter, lostUntil, used)
		}
	}
	if wentOn == 0 {
		t.Error("the others never went on without it")
	}
}

func TestARestoredFolderThatIsPutBackAtOnceUsesNoVersionAgain(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	backup, reached := w.node("a").disk.position, w.version("a")
	for range 3 {
		w.play("kill a b c", "wipe a b c")
		clear(w.decided)
		w.node("a").disk.position = Refound(history+1, backup, 0, w.founders)
		w.applies = func(e Entry) {
			if version := e.Index + e.Skipped; version <= reached {
				t.Fatalf("version %d had been reached, and %d is used", reached, version)
			}
		}
		if w.play("start a b c", "run 5s"); !w.proves("b") {
			t.Fatalf("it is %s", w.node("b").describe())
		}
		reached = w.version("b")
	}
}
