package reporter

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/usage"
)

func (b bench) startWithSpare(dir, temp string) *backlog {
	r := New(dir, Host{Gate: b.fakeGate, Clock: b.clock, Credentials: b.creds, Log: b.log, TempDir: temp})
	return r.backlog
}

// stopInCut has a start count a call and stop, after its data folder, if it has one, has turned read-only.
func (b bench) stopInCut(dir, temp string) *backlog {
	first := b.startWithSpare(dir, temp)
	if dir != "" {
		b.must(first.write())
		first.starts.release() // so that its file cannot be emptied
		defer atomicfile.Inject(dir, func(string, string) error { return syscall.EROFS })()
	}
	first.add(oneCall())
	first.keepOnDisk()(true)
	return first
}

func TestAStopInACutLosesNothingThoughNoDataFolderTakesItsCounts(t *testing.T) {
	for name, dir := range map[string]string{"no folder": "", "read-only": t.TempDir()} {
		t.Run(name, func(t *testing.T) {
			b, temp := newLoadedBench(t), t.TempDir()
			stopped := []*backlog{b.stopInCut(dir, temp), b.stopInCut(dir, temp)}
			next := b.startWithSpare(dir, temp)
			b.must(next.load())
			for i, start := range stopped {
				if !next.answersFor(start) || next.partsOf(start) != 1 {
					t.Errorf("the next start has %d parts of start %d, and answers for it: %v", next.partsOf(start), i, next.answersFor(start))
				}
			}
			other := newLoadedBench(t).startWithSpare("", temp)
			if b.must(other.load()); !other.isEmpty() {
				t.Error("a gate of another cluster has taken the counts")
			}
		})
	}
}

func TestNoStartAnswersForOneWhoseSpareFileIsCutShort(t *testing.T) {
	b, dir, temp := newLoadedBench(t), t.TempDir(), t.TempDir()
	first := b.stopInCut(dir, temp)
	b.must(os.Truncate(filepath.Join(first.spare.dir, first.spare.prefix+startName(first.stream)), 0))
	next := b.startWithSpare(dir, temp)
	if b.must(next.load()); next.answersFor(first) {
		t.Error("the next start answers for the first without its counts")
	}
}

func TestASpareFolderThatOthersCanWriteIsNotBelieved(t *testing.T) {
	b, temp := newLoadedBench(t), t.TempDir()
	b.must(os.Chmod(b.stopInCut("", temp).spare.dir, 0o777))
	next := b.startWithSpare("", temp)
	if b.must(next.load()); !next.isEmpty() {
		t.Error("the next start has taken counts that anybody could have written")
	}
}

func TestABillWaitsForADamagedPartThatALaterOneWouldHide(t *testing.T) {
	b, dir := newLoadedBench(t), t.TempDir()
	first := startFrom(b, dir)
	for range 2 {
		b.decide()
		first.takeCounts(b.clock.Now())
		first.sealRows(false)
	}
	b.must(first.backlog.write())
	first.backlog.starts.release()
	b.must(os.Truncate(first.backlog.path(partName(first.backlog.list()[0])), 3))
	k := newBiller(b)
	k.hearsOut(startFrom(b, dir))
	k.expectDoubt("after the next start", awaitsDrops)
}

func TestAKeysUseOutlastsASnapshot(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		time.Sleep(24 * time.Hour)
		b.identify()
		r := b.newReporter("")
		r.KeepUses(b.policy)
		b.policy.Close()
		if r.round(b.Context(), false); len(r.queue) != 1 || len(r.queue[0].KeyUses) != usage.KeyUseSize {
			t.Errorf("the gate has %v to report", r.queue)
		}
	})
}
