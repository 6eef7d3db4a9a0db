package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACrashLeavesLittleToReplay(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r := open(t, disk)
	r.saves(putTenant("acme"))
	r.pass(10 * flushAge)
	if r.unflushed.rows.Load() == 0 {
		t.Error("it flushed a few rows")
	}
	for from := 0; from < flushRows; from += 1000 {
		r.saves(importing("all", "acme", from, from+1000))
	}
	r.pass(flushAge)
	for began := time.Now(); open(t, disk.CrashClone(vfs.CrashCloneCfg{})).index < flushRows/1000; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("after a crash, it would replay the whole import")
		}
	}
}
