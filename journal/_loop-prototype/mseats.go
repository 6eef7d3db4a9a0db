package pace

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

type seat struct {
	mu      sync.Mutex
	waiting []chan struct{}
on bool
	due     atomic.Int64
}

var (
	seats     [2]seat
	dealt     atomic.Int32
	epoch     = time.Now()
)

var startSeats = sync.OnceFunc(func() {
	for i := range 2 {
		go seats[i].run(i)
	}
})

func (s *seat) await(c chan struct{}) bool {
	s.mu.Lock()
if !s.on { s.mu.Unlock(); return false }
	s.waiting = append(s.waiting, c)
	s.mu.Unlock()
	<-c
return true
}

func (s *seat) run(i int) {
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK)
	f := os.NewFile(uintptr(fd), "bell")
	raw, _ := f.SyscallConn()
	rung, one := false, uint64(1)
	ring := func(fd uintptr) bool {
		if rung = !rung; rung {
			unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
		}
		return !rung
	}
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	t := NewTimer()
	for {
nSeats := int(procs.Seats.Load())
		phase := time.Duration(i) * Interval * 6 / 10
		next := (time.Since(epoch) - phase).Truncate(Interval) + Interval + phase
		s.due.Store(int64(next))
		s.mu.Lock()
		for _, c := range s.waiting {
			c <- struct{}{}
		}
		s.waiting = s.waiting[:0]
s.on = i < nSeats
		s.mu.Unlock()
if !s.on { time.Sleep(clock.UntilBeat(100*time.Millisecond)); continue }
		raw.Read(ring)
		idle := false
		for range 3 {
			if metrics.Read(sample); sample[0].Value.Uint64() == 0 {
				idle = true
				break
			}
			runtime.Gosched()
		}
		now := time.Since(epoch)
		if now >= next {
		} else if idle && (nSeats == 1 || int64(now) < seats[1-i].due.Load()+int64(Interval/4)) {
			clock.Nap(next - now)
		} else {
			t.Sleep(next - now)
		}
	}
}
