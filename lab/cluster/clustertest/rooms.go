package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

const (
	coresPerCluster = 3

	// A machine of manyCores or more is divided. Under the race detector a cluster that waits for a test's few calls
	// takes about two cores, and one with a scenario's load takes three or more. Were all alike, the latter could all start at once.
	manyCores = 16
)

// A kind of cluster has so many rooms on this machine.
type kind struct {
	name  string
	count int
}

// These must leave cores to spare, since the tests hold nodes to a lease of 2 s and to waits of 100 ms.
var (
	quiet  = kind{"quiet", 3 * runtime.NumCPU() / manyCores}
	loaded = kind{"loaded", runtime.NumCPU() / manyCores}
	long   = kind{"long", runtime.NumCPU() / manyCores}
)

// here returns the kind itself, unless the machine is too small to be divided.
func (k kind) here() kind {
	if runtime.NumCPU() < manyCores {
		return kind{"any", max(1, runtime.NumCPU()/coresPerCluster)}
	}
	return k
}

// wanted returns the path of a file on which each test that waits for such a room has a shared lock.
func (k kind) wanted(dir string) string { return filepath.Join(dir, k.name+"-wanted.lock") }

func (k kind) rooms(dir string) (all []room) {
	for i := range k.count {
		all = append(all, room{k, filepath.Join(dir, fmt.Sprintf("%s-%d.lock", k.name, i)), i < (k.count+1)/2})
	}
	return all
}

// A room is a file that one cluster's test keeps locked. The file's time is when the last one entered.
type room struct {
	kind kind
	path string
	// Half of the rooms are certain. The rest are there only while the machine really has the cores that it shows.
	certain bool
}

// enter returns the locked file, or nil if a cluster of that kind cannot have the room now.
func (r room) enter(t testing.TB, dir string, as kind) *os.File {
	t.Helper()
	borrows := r.kind != as
	if borrows && !r.isLeftOver(dir) {
		return nil
	}
	f, err := lock(r.path, syscall.LOCK_NB)
	if err == syscall.EWOULDBLOCK {
		return nil
	} else if err != nil {
		t.Fatal(err)
	}
	if (borrows || !r.certain) && !hasSpareCores(t, dir) {
		f.Close()
		return nil
	}
	if err := os.Chtimes(r.path, time.Time{}, time.Now()); err != nil {
		t.Error(err)
	}
	return f
}

// runBegan is before any of the processes that were started together with this one.
var runBegan = time.Now().Add(-time.Minute)

// isLeftOver reports whether the room's own kind seems to have finished with it: one has come, and none waits.
func (r room) isLeftOver(dir string) bool {
	if file, err := os.Stat(r.path); err != nil || file.ModTime().Before(runBegan) {
		return false
	}
	unwanted, err := lock(r.kind.wanted(dir), syscall.LOCK_NB)
	if err == nil {
		unwanted.Close()
	}
	return err == nil
}
