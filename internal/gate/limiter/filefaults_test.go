package limiter

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/atomicfile/faulttest"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestNoFailedOperationLosesTheDepositsOfTheLastStop(t *testing.T) {
	faulttest.Each(t, func(t *testing.T, dir string, faulty func(func())) {
		b := newBench(t, config.Gate{Data: dir})
		<-b.quota.inheritance.read
		b.must(writeChecked(dir, depositFileName, &nodev1.HandOvers{History: 1, Deposits: [][]byte{[]byte("earlier")}}))
		var saveErr error
		faulty(func() { _, saveErr = b.quota.saveDeposits([]*nodev1.Deposit{{Gate: 8}}, false) })
		left, err := readChecked(dir, depositFileName)
		if b.must(err); string(left.Deposits[0]) != "earlier" || saveErr == nil && len(left.Deposits) != 2 {
			t.Errorf("the file has %q, and saving gave %v", left.Deposits, saveErr)
		}
	})
}

func TestUnreadableFilesAreNotReplacedAndAreReadAgain(t *testing.T) {
	if virtual.Runs(t, TestUnreadableFilesAreNotReplacedAndAreReadAgain) {
		return
	}
	for _, failing := range []string{"open", "read"} {
		dir := leaveDeposit(t, 15)
		for _, name := range []string{handOverFile, subjectFileName} {
			if err := os.WriteFile(filepath.Join(dir, name), leftAt(15), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		var failures atomic.Int64
		mend := atomicfile.Inject(dir, func(op, _ string) error {
			if op != failing {
				return nil
			}
			failures.Add(1)
			return syscall.EIO
		})
		b := newBench(t, config.Gate{Data: dir})
		b.reach(20, 20)
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() { b.quota.inheritDeposits(ctx); close(done) }()
		eventually(t, "the reads to be tried again", func() bool { return failures.Load() >= 4 })
		if errs := []error{b.quota.saveHandOvers(), b.quota.writeSubjects()}; slices.Contains(errs, nil) {
			t.Errorf("saving over files that have not been read gave %v", errs)
		}
		mend()
		if b.quota.awaitInheritance(ctx); b.handOvers() != 1 {
			t.Error("the marks were not taken up")
		}
		eventually(t, "the deposit to be read", func() bool { return b.untaken() == 1 })
		cancel()
		<-done
	}
}
