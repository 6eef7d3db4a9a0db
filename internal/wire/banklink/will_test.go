package banklink

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// A region has one node at a time, which always has the same folder. Its log commits at once.
type region struct {
	*testing.T
	*Driver
	dir      string
	ledger   *book.Ledger
	index    uint64
	feed     []*nodev1.BookUpdate
	followed int
	proposed []*nodev1.BankCommand
}

func (*region) Mail(int, []byte)                {}
func (r *region) Propose(c *nodev1.BankCommand) { r.proposed = append(r.proposed, c) }

// afterAStop runs a test in virtual time, on a region whose bank has stopped and left its file.
func afterAStop(t *testing.T, test func(r *region)) {
	synctest.Test(t, func(t *testing.T) {
		r := &region{T: t, dir: t.TempDir(), ledger: book.NewLedger()}
		r.commit(&nodev1.BankCommand{Epoch: 1})
		r.start()
		if r.becomeBank(); !r.close() {
			t.Fatal("the bank left no file")
		}
		test(r)
	})
}

func (r *region) start() {
	cfg := bank.Config{Self: book.Node{ID: book.NodeID(rand.Uint64() | 1), Name: "a/gate"}, Region: "a"}
	r.Driver, r.followed = NewDriver(cfg, r, clock.New(0), slog.New(slog.DiscardHandler)), 0
	r.Inherit(r.dir)
}

func (r *region) commit(c *nodev1.BankCommand) {
	r.index++
	r.ledger.Begin(book.Entry{Index: r.index, Epoch: 1, Time: book.Time(time.Now().UnixMilli())})
	r.ledger.Apply(c)
	if u := r.ledger.End(); u != nil {
		r.feed = append(r.feed, u)
	}
}

// becomeBank returns the number of the node's line, which is 1 unless the units of an earlier one were lost.
func (r *region) becomeBank() book.Line {
	for began := time.Now(); !r.Node.Stats().IsBank; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatal("the node has not become the bank")
		}
		for ; r.followed < len(r.feed); r.followed++ {
			r.Node.Apply(r.feed[r.followed], r.Now())
		}
		r.Node.SetHorizon(1, r.Now().Wall.Add(book.Lead)-1)
		r.Node.Tick(r.Now())
		for _, c := range r.proposed {
			c.Region, c.Sender = "a", uint64(r.self.ID)
			r.commit(c)
		}
		r.proposed = nil
	}
	return r.ledger.Book().Post(0).Line
}

func (r *region) wantTheFirstLine() {
	r.Helper()
	if line := r.becomeBank(); line != 1 {
		r.Errorf("the node began line %d, and did not go on from its file", line)
	}
	r.close()
}

func (r *region) file() []byte {
	file, _ := os.ReadFile(filepath.Join(r.dir, willFile))
	return file
}

// fail has every operation of some kind fail, until it is mended.
func (r *region) fail(op string) (mend func()) {
	return atomicfile.Inject(r.dir, func(o, _ string) error {
		if o == op {
			return syscall.EIO
		}
		return nil
	})
}

// hang has every operation wait, until it is mended.
func (r *region) hang() (mend func()) {
	woken := make(chan struct{})
	remove := atomicfile.Inject(r.dir, func(string, string) error {
		select {
		case <-woken:
		case <-time.After(time.Hour):
		}
		return nil
	})
	return func() { remove(); close(woken); synctest.Wait() }
}

func (r *region) within(most time.Duration, what string, do func()) {
	r.Helper()
	began := time.Now()
	if do(); time.Since(began) > most {
		r.Errorf("the %s took %v", what, time.Since(began))
	}
}

func TestAFileThatCannotBeReadOutlastsAStop(t *testing.T) {
	for _, op := range []string{"open", "read"} {
		for _, becomesBank := range []bool{false, true} {
			afterAStop(t, func(r *region) {
				left := r.file()
				defer r.fail(op)()
				if r.start(); becomesBank {
					r.becomeBank()
				}
				if saved := r.close(); saved || !bytes.Equal(r.file(), left) {
					r.Errorf("after a failed %s, the stop says that it saved: %v, and the file has %x for %x", op, saved, r.file(), left)
				}
			})
		}
	}
}

func TestAFileThatCouldNotBeReadIsReadAgain(t *testing.T) {
	afterAStop(t, func(r *region) {
		mend := r.fail("read")
		r.start()
		time.Sleep(time.Minute)
		mend()
		r.wantTheFirstLine()
	})
}

func TestADamagedFileIsReplaced(t *testing.T) {
	afterAStop(t, func(r *region) {
		if err := os.Truncate(filepath.Join(r.dir, willFile), 3); err != nil {
			r.Fatal(err)
		}
		r.within(0, "start", r.start)
		if line := r.becomeBank(); line != 2 || !r.close() || len(r.file()) <= 3 {
			r.Errorf("the node had line %d, and left %x", line, r.file())
		}
	})
}

func TestAStartDoesNotWaitForADiskThatHangs(t *testing.T) {
	afterAStop(t, func(r *region) {
		mend := r.hang()
		r.within(slowdisk.Timeout, "start", r.start)
		mend()
		r.wantTheFirstLine()
	})
}

func TestAStopDoesNotWaitForADiskThatHangs(t *testing.T) {
	for _, hangsFromTheStart := range []bool{false, true} {
		afterAStop(t, func(r *region) {
			if hangsFromTheStart {
				defer r.hang()()
			}
			r.start()
			if r.becomeBank(); !hangsFromTheStart {
				defer r.hang()()
			}
			r.within(slowdisk.Timeout+slowdisk.SaveTimeout, "stop", func() {
				if r.close() {
					r.Error("the stop says that it has saved the units")
				}
			})
		})
	}
}
