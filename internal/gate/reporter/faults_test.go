package reporter

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/atomicfile/faulttest"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func oneCall() []*nodev1.UsagePart {
	return []*nodev1.UsagePart{{Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})}}
}

// startIn returns once a start has done all that it can with its folder. It needs virtual time.
func startIn(dir string, parts int) (b *backlog, stop func()) {
	b = newBacklog(dir, slog.New(slog.DiscardHandler))
	for range parts {
		b.add(oneCall())
	}
	finish := b.keepOnDisk()
	stop = func() { finish(true) }
	synctest.Wait()
	return b, stop
}

func runIn(dir string, parts int) *backlog {
	b, stop := startIn(dir, parts)
	stop()
	return b
}

func (b *backlog) answersFor(other *backlog) bool {
	return slices.Contains(b.starts.endedBefore(), other.stream)
}

func (b *backlog) partsOf(other *backlog) int {
	return len(slices.DeleteFunc(b.list(), func(p *nodev1.UsagePart) bool { return p.Stream != other.stream }))
}

func TestNoFailedOperationLosesACleanStopOrVouchesForLostCounts(t *testing.T) {
	faulttest.Each(t, func(t *testing.T, dir string, faulty func(func())) {
		synctest.Test(t, func(t *testing.T) {
			first, second := runIn(dir, 2), (*backlog)(nil)
			faulty(func() { second = runIn(dir, 1) })
			if n := second.partsOf(first); n != 2 && (n != 0 || !second.loading.Load()) {
				t.Errorf("the faulty start would report with %d of 2 parts", n)
			}
			third := runIn(dir, 0)
			if third.partsOf(first) != 2 || !third.answersFor(first) {
				t.Errorf("of the clean stop there are %d parts, and its proof is there: %v", third.partsOf(first), third.answersFor(first))
			}
			if third.answersFor(second) && third.partsOf(second) != 1 {
				t.Error("a start answers for one whose part it lacks")
			}
		})
	})
}

func TestAFailedOperationIsTriedAgainThoughNothingChanges(t *testing.T) {
	faulttest.Each(t, func(t *testing.T, dir string, faulty func(func())) {
		synctest.Test(t, func(t *testing.T) {
			first, second, stop := runIn(dir, 1), (*backlog)(nil), func() {}
			faulty(func() { second, stop = startIn(dir, 1) })
			defer stop()
			time.Sleep(atomicfile.RetryEvery)
			synctest.Wait()
			saved, _ := atomicfile.List(second.path(backlogDir))
			if len(saved) != 2 || len(second.list()) != 2 || second.loading.Load() || !second.answersFor(first) {
				t.Errorf("once the disk is mended it has %v, and the gate has %d parts", saved, len(second.list()))
			}
		})
	})
}

func TestACopyOfACleanStopNeedsItsFilesAndNoEmptyFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			parts   int
			lacks   string
			answers bool
		}{{2, dropsDir, true}, {0, backlogDir, true}, {2, backlogDir, false}, {2, backlogDir + "/*.1", false}} {
			dir := t.TempDir()
			first := runIn(dir, c.parts)
			paths, _ := filepath.Glob(first.path(c.lacks))
			if err := os.RemoveAll(paths[0]); err != nil {
				t.Fatal(err)
			}
			for start := range 2 {
				if runIn(dir, 0).answersFor(first) != c.answers {
					t.Errorf("%+v does not hold at start %d", c, start)
				}
			}
		}
	})
}

func TestAPartThatWasSetAsideKeepsItsStartFromBeingAnsweredFor(t *testing.T) {
	b := newBench(t, config.Gate{})
	first := newBacklog(t.TempDir(), b.log)
	first.add(oneCall())
	b.must(first.write())
	first.starts.release()
	path, next := first.path(partName(first.list()[0])), newBacklog(first.dir, b.log)
	b.must(os.Rename(path, path+damagedSuffix))
	if b.must(next.load()); next.answersFor(first) {
		t.Error("a start answers for one whose part it lacks")
	}
}

func TestAStartWhoseDiskCannotSayThatItLacksPartsOwesItsNextPart(t *testing.T) {
	dir := t.TempDir()
	b := newBench(t, config.Gate{Data: dir})
	r := b.reporter
	b.must(r.backlog.write())
	r.backlog.starts.release() // so that its file cannot be emptied
	mend := atomicfile.Inject(dir, func(string, string) error { return syscall.EROFS })
	r.backlog.add(oneCall())
	if r.backlog.write() == nil || r.Owes().GetNumber() != 2 {
		t.Errorf("with a read-only disk the gate owes %v", r.Owes())
	}
	mend()
	b.must(r.backlog.write())
	if r.sealRows(false); len(r.backlog.list()) != 2 {
		t.Error("the part that was promised is not made, so a crash would still need a write-off")
	}
}

// A cutGate finds no keeper until its last round is over.
type cutGate struct {
	*fakeGate
	heals time.Time
}

func (g cutGate) Keepers() []Keeper {
	if time.Now().Before(g.heals) {
		return nil
	}
	return g.fakeGate.Keepers()
}

// stopAfterOneCall fails if the call's count ends with the process.
func (b bench) stopAfterOneCall() {
	stopped, stop := context.WithCancel(b.Context())
	b.decide()
	stop()
	if b.reporter.Run(stopped); b.reporter.backlog.hasOnlyCopy() {
		b.Error("the gate has ended with the only copy of its counts")
	}
}

func TestAGateWithNoFolderOutwaitsAShortCutAsItStops(t *testing.T) {
	t.Parallel()
	b := newLoadedBench(t)
	newBiller(b)
	b.reporter.gate = cutGate{b.fakeGate, time.Now().Add(time.Second)}
	b.stopAfterOneCall()
}

func TestAGateWithNoFolderLosesNothingByStoppingInALongCut(t *testing.T) {
	if knownbug.Shows(t, "diskless-stop", "the only copy of its counts") {
		return
	}
	inVirtualTime(t, bench.stopAfterOneCall)
}
