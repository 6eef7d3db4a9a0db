package limiter

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
	"github.com/tollgate/tollgate/lab/virtual"
)

// leftAt returns a file with one hand-over, from a gate whose feed had come to an index in chapter 100.
func leftAt(index uint64) []byte {
	data, _ := proto.Marshal(&nodev1.HandOvers{History: 1, Chapter: 100, Index: index, Requests: []*nodev1.MarkRequest{{Spender: 7, Final: true}}})
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

func (b bench) handOvers() (n int) {
	b.quota.long.Read(func(node *broker.Node) { n = len(node.Spender().HandOvers()) })
	return n
}

// A pipe that nobody writes to cannot be opened, like a file on a disk that hangs.
func TestAGateWhoseDiskHangsStartsAndStops(t *testing.T) {
	if virtual.Runs(t, TestAGateWhoseDiskHangsStartsAndStops) {
		return
	}
	dir := t.TempDir()
	path := filepath.Join(dir, handOverFile)
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	wake := func() { os.WriteFile(path, leftAt(15), 0o600) }
	late := time.AfterFunc(30*time.Second, wake)
	b := newBench(t, config.Gate{Data: dir})
	b.reach(20, 20)
	if err := b.quota.saveHandOvers(); !errors.Is(err, slowdisk.ErrHangs) {
		t.Errorf("saving over a file that has not been read gave %v", err)
	}
	if !late.Stop() {
		t.Fatal("the gate waited for its disk")
	}
	wake()
	if b.quota.awaitInheritance(t.Context()); b.handOvers() != 1 {
		t.Error("the marks were not taken up when the disk answered")
	}
}

func TestMarksOfALostPastAreNotHandedOver(t *testing.T) {
	if virtual.Runs(t, TestMarksOfALostPastAreNotHandedOver) {
		return
	}
	for index, want := range map[uint64]int{15: 1, 16: 0} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, handOverFile), leftAt(index), 0o600); err != nil {
			t.Fatal(err)
		}
		b := newBench(t, config.Gate{Data: dir})
		<-b.quota.inheritance.read
		eventually(t, "a stop before the gate can tell", func() bool { return b.quota.saveHandOvers() == nil })

		b = newBench(t, config.Gate{Data: dir})
		b.reach(30, 15)
		if b.quota.awaitInheritance(t.Context()); b.handOvers() != want {
			t.Errorf("the keepers' past has chapter 100 up to 15, and the gate hands over %d from %d", b.handOvers(), index)
		}
	}
}
