package outbox

import (
	"runtime"
	"sync/atomic"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// The thief of a gate's key can ask for many tiny answers, and read none.
func TestAnOutboxTakesAboutTheMemoryThatItCounts(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	o, before := New(), heap()
	for range 40 {
		reply := new(nodev1.MarkReply)
		for range 10_000 {
			reply.Grants = append(reply.Grants, &nodev1.MarkGrant{Shortage: nodev1.Shortage_SHORTAGE_UNAVAILABLE})
		}
		o.Put(&nodev1.QuotaBatch{Reply: reply})
	}
	if grown := heap() - before; grown > 2*int64(o.bytes) {
		t.Errorf("the outbox counts %d bytes, and takes %d", o.bytes, grown)
	}
}

func TestOutboxesUnderOneCertificateAreBoundedTogether(t *testing.T) {
	var shared atomic.Int64
	var all []*Outbox
	held := 0
	large := &nodev1.QuotaBatch{Frames: []*nodev1.Frame{{Messages: make([]byte, 1<<20)}}}
	for range 10 {
		o := New()
		o.countIn(&shared)
		for range 12 {
			o.Put(large)
		}
		all, held = append(all, o), held+o.bytes
	}
	if held > maxSharedBytes {
		t.Errorf("they hold %d bytes", held)
	}
	last := all[len(all)-1]
	if last.Put(&nodev1.QuotaBatch{Deposited: 1}); last.Empty() {
		t.Error("a small message was dropped because of what others hold")
	}
	for _, o := range all {
		o.countIn(nil)
	}
	if shared.Load() != 0 {
		t.Errorf("%d bytes still count after every connection has ended", shared.Load())
	}
}
