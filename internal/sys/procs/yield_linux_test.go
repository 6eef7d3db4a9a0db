package procs

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestAYieldOnOneProcessorLetsAReaderOfTheNetworkRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	y := NewYielder()
	defer y.Close()
	var read atomic.Int32
	go func() {
		for b := make([]byte, 1); ; read.Add(1) {
			if _, err := r.Read(b); err != nil {
				return
			}
		}
	}()
	for written := int32(1); written <= 100; written++ {
		w.Write([]byte{0})
		for range 5 { // another thread may have taken the event, and have yet to pass it on
			y.Yield()
		}
		if written-read.Load() > 20 {
			t.Fatalf("%d bytes have been written, and %d read", written, read.Load())
		}
	}
}
