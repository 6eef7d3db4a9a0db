package reporter

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Only the first start has reached a keeper, so bills wait for that one alone.
func TestAStartThatBillsWaitForIsAnsweredForAfterManyRestartsInACut(t *testing.T) {
	play := func(t *testing.T, areMany bool) {
		b, dir, restarts := newLoadedBench(t), t.TempDir(), 3
		if areMany {
			restarts += usage.StartsInClaim
		}
		crash := func(r *Reporter) {
			b.must(r.backlog.write())
			r.backlog.starts.release()
		}
		first, earlier := startFrom(b, dir), time.Now().Add(-time.Hour)
		crash(first)
		for i := range restarts {
			unheard := b.newReporter(dir)
			b.must(unheard.backlog.load())
			if crash(unheard); i == 0 { // or files that are written this quickly could have the same time
				b.must(os.Chtimes(first.backlog.starts.path(first.backlog.stream), earlier, earlier))
			}
		}
		if !startFrom(b, dir).backlog.answersFor(first.backlog) {
			t.Errorf("after %d restarts, nothing answers for the first start", restarts)
		}
	}
	t.Run("a few", func(t *testing.T) { play(t, false) })
	t.Run("more than a claim holds", func(t *testing.T) {
		play(t, true)
	})
}

// The gate has had its last word with a keeper before it counts the call.
func TestNoStartAnswersForOneWhoseDiskTurnedReadOnlyInACut(t *testing.T) {
	play := func(t *testing.T, isReadOnly bool) {
		b, dir, mend := newLoadedBench(t), t.TempDir(), func() {}
		first := startFrom(b, dir).backlog
		b.must(first.write())
		if isReadOnly {
			first.starts.release() // so that its file cannot be emptied
			mend = atomicfile.Inject(dir, func(string, string) error { return syscall.EROFS })
		}
		first.add(oneCall())
		if err := first.write(); (err != nil) != isReadOnly {
			t.Errorf("the last save ended with %v", err)
		}
		first.starts.release()
		mend()
		if next := startFrom(b, dir).backlog; next.answersFor(first) && next.partsOf(first) == 0 {
			t.Error("the next start answers for the first without its counts")
		}
	}
	t.Run("a good disk", func(t *testing.T) { play(t, false) })
	t.Run("read-only", func(t *testing.T) {
		if knownbug.Shows(t, "BI11", "without its counts") {
			return
		}
		play(t, true)
	})
}
