package clustertest

import (
	"syscall"
	"testing"
)

func TestARoomIsLentOnlyOnceItsOwnKindHasFinished(t *testing.T) {
	dir, own := t.TempDir(), kind{"own", 1}
	r := own.rooms(dir)[0]
	if r.enter(t, dir, quiet) != nil {
		t.Fatal("it was lent before its own kind had come")
	}
	f := r.enter(t, dir, own)
	if f == nil || r.enter(t, dir, own) != nil || r.enter(t, dir, quiet) != nil {
		t.Fatal("it did not take exactly one cluster")
	}
	f.Close()
	waiting, err := lockAs(own.wanted(dir), syscall.LOCK_SH)
	if err != nil || r.isLeftOver(dir) {
		t.Fatalf("it is left over while its own kind waits: %v", err)
	}
	if waiting.Close(); !r.isLeftOver(dir) {
		t.Error("it is not left over")
	}
}
