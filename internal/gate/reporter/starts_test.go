package reporter

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/usage"
)

func TestAStartAnswersOnlyForOneThatHasProvablyEnded(t *testing.T) {
	b := newBench(t, config.Gate{})
	part := func() []*nodev1.UsagePart {
		return []*nodev1.UsagePart{{Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})}}
	}
	crash := func(first *backlog) { first.starts.release() }
	stop := func(first *backlog) { first.keepOnDisk()(true) }
	for name, c := range map[string]struct {
		end            func(*backlog)
		inSame, inCopy bool
	}{
		"still running": {func(*backlog) {}, false, false},
		"crashed":       {crash, true, false},
		"stopped":       {stop, true, true},
		"crashed with a part that it could not save": {func(first *backlog) {
			first.add(part())
			b.must(os.MkdirAll(filepath.Join(first.dir, partName(first.list()[1])+".unfinished", "in the way"), 0o700))
			if first.write() == nil {
				t.Error("the part was saved")
			}
			crash(first)
		}, false, false},
		"stopped, and its part is damaged": {func(first *backlog) {
			stop(first)
			b.must(os.Truncate(filepath.Join(first.dir, partName(first.list()[0])), 3))
		}, false, false},
	} {
		dir, copied := t.TempDir(), t.TempDir()
		first := newBacklog(dir, b.log)
		first.add(part())
		b.must(first.write())
		c.end(first)
		b.must(os.CopyFS(copied, os.DirFS(dir)))
		for folder, want := range map[string]bool{dir: c.inSame, copied: c.inCopy} {
			for range 2 { // what one start has found holds for the next
				next := newBacklog(folder, b.log)
				if next.load(); slices.Contains(next.starts.endedBefore(), first.stream) != want {
					t.Errorf("%s (in a copy: %v): whether the next start answers for it is %v", name, folder == copied, !want)
				}
			}
		}
		first.starts.release()
	}
}

func TestAFolderKeepsFewStarts(t *testing.T) {
	b, dir := newBench(t, config.Gate{}), t.TempDir()
	for range usage.StartsInClaim + 5 {
		start := newBacklog(dir, b.log)
		start.load()
		b.must(start.write())
		start.starts.release()
	}
	if files, _ := os.ReadDir(filepath.Join(dir, startsDir)); len(files) != usage.StartsInClaim+1 {
		t.Errorf("the folder has %d starts", len(files))
	}
}
