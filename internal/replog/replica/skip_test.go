package replica

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/replog/logtime"
)

func (w changingWorld) version(name string) uint64 {
	at := w.node(name).disk.position
	return at.Index + at.Skipped
}

func TestVersionsAreSkippedOnlyWhenMostVotersHaveRestarted(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	for _, pair := range []string{"a b", "c d", "e a", "d e"} {
		w.play("kill "+pair, "run 3s", "start "+pair, "run 3s")
	}
	if skipped := w.node("a").disk.position.Skipped; skipped != 0 {
		t.Errorf("%d versions were skipped, though most voters ran throughout", skipped)
	}
	w.play("kill a b c", "start a b c", "run 5s")
	if at := w.node("e").disk.position; at.Skipped == 0 || at.Losses != 0 || at.Timekeeping.Era != 0 {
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
		if at := w.node("a").disk.position; !w.proves("a") || at.SkippedAt+at.Skipped <= reached {
			t.Fatalf("the lost past reached version %d, and the log is at %v", reached, at)
		}
	}
}

func TestAnOlderFormatSkipsNothingAndClosesNoWindow(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("kill a b c", "wipe a b", "start a b c")
	for _, n := range w.nodes {
		n.MaySkip = func() bool { return false }
	}
	w.play("run 5s", "vouch c", "run 5s")
	if at := w.node("a").disk.position; !w.proves("a") || at.Skipped != 0 || at.Losses != 0 {
		t.Errorf("the log is at %v", at)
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
