package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A churner gives a store the keys, the sessions and the changes of the scenario "plans".
type churner struct {
	*rig
	random *rand.ChaCha8
}

func (c churner) ids(n int) []byte {
	b := make([]byte, n*idSize)
	c.random.Read(b)
	return b
}

func (c churner) fill(keys int) {
	const batchSize, tenantCount = 20_000, 1000
	for n := range tenantCount {
		c.saves(edit("", `{"putTenant":{"id":"t%[1]d"}}, {"putKey":{"id":%[2]q,"tenant":"t%[1]d"}}`, n, hexID(n)))
	}
	for offset := 0; offset < keys; offset += batchSize {
		k := &nodev1.Keys{Ids: c.ids(batchSize), Expiries: make([]uint32, batchSize)}
		for n := range batchSize {
			k.Profiles = append(k.Profiles, uint32(1+n%tenantCount))
		}
		for c.Backlogged() {
			time.Sleep(time.Millisecond)
		}
		c.saves(&nodev1.Command{Kind: &nodev1.Command_Import{Import: &nodev1.Import{Id: fmt.Sprint(offset), Known: tenantCount, Keys: k}}})
	}
	must(c.t, c.Sync())
	c.settle()
}

// churn passes so much of the log's time, and lets compactions keep up as they would in real time.
func (c churner) churn(d time.Duration) {
	const step, started = 50 * time.Millisecond, 275
	for range d / step {
		c.time += step.Milliseconds()
		s := &nodev1.Sessions{Ids: c.ids(started), Keys: c.ids(started)}
		for n := range int64(started) {
			s.Expiries = append(s.Expiries, c.time+15*minute+n%step.Milliseconds())
		}
		s.Expiries[0] = c.time + 2000
		change := edit(fmt.Sprint(c.index), `{"putKey":{"id":"%x","tenant":"t%d"}}, {"revokeKey":{"id":"%x"}}`, c.ids(1), c.index%1000, c.ids(1))
		c.apply(c.entry(sessionBatch(s, nil)), c.entry(change))
		if c.unflushed.rows.Load() == 0 {
			c.settle()
		}
	}
}

func (c churner) settle() {
	for calm := 0; calm < 3; time.Sleep(2 * time.Millisecond) {
		if m := c.db.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0 {
			calm = 0
		}
		calm++
	}
}

// cost returns the processor time that work takes, and the bytes of tables that it writes.
func (c churner) cost(work func()) (cpu time.Duration, written uint64) {
	read := func() (time.Duration, uint64) {
		var used syscall.Rusage
		must(c.t, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		var bytes uint64
		for _, level := range c.db.Metrics().Levels {
			bytes += level.TableBytesFlushed + level.TableBytesCompacted
		}
		return time.Duration(used.Utime.Nano() + used.Stime.Nano()), bytes
	}
	cpuBefore, writtenBefore := read()
	work()
	cpu, written = read()
	return cpu - cpuBefore, written - writtenBefore
}

func TestSessionsHaveFilesOfTheirOwnByHowLongTheyLast(t *testing.T) {
	t.Parallel()
	c := churner{open(t, vfs.NewMem()), rand.NewChaCha8([32]byte{})}
	c.fill(1)
	c.churn(time.Second)
	for _, step := range []func() error{c.Sync, func() error { return c.db.Compact(t.Context(), heads.row(), endOfTables.row(), false) }} {
		must(t, step())
		levels, err := c.db.SSTables()
		must(t, err)
		withSessions := 0
		for _, file := range slices.Concat(levels...) {
			first, last := table(file.Smallest.UserKey[0]), table(file.Largest.UserKey[0])
			if first <= sessions && sessions <= last {
				if withSessions++; first != last {
					t.Errorf("a file reaches from table %c to %c", first, last)
				}
			}
		}
		if withSessions != 2 {
			t.Errorf("sessions of two seconds and of fifteen minutes are in %d files", withSessions)
		}
	}
}

// BenchmarkChurn imports keys, and then applies 25 minutes of sessions and changes.
func BenchmarkChurn(b *testing.B) {
	s, err := Open(vfs.Default, b.TempDir(), quiet)
	must(b, err)
	defer s.Close()
	c := churner{&rig{Store: s, t: b, time: epoch}, rand.NewChaCha8([32]byte{})}
	report := func(name string, work func()) {
		cpu, written := c.cost(work)
		b.ReportMetric(cpu.Seconds(), "CPU-s/"+name)
		b.ReportMetric(float64(written)/1e6, "MB/"+name)
	}
	report("import", func() { c.fill(*sizeKeys) })
	report("first-5-minutes", func() { c.churn(5 * time.Minute) })
	report("next-20-minutes", func() { c.churn(20 * time.Minute) })
}
