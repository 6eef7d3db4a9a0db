package pace

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

const (
	// hurryFor is how many turns go without a nap after a call that was not paced. So a caller who waits for each answer meets one nap at most.
	hurryFor = 50
	// lingerFor is how many turns the loop goes on for with no reader.
	lingerFor = 3
	// Each processor has timers of its own, which another runs only when it goes idle. So one turn in so many has no nap.
	idleEvery = 3
)

// The loop makes an event loop of a gate for which one processor will do. Once an Interval it runs whatever
// the network has made ready, then every paced reader, then whatever has become ready meanwhile. Then it naps.
//
// A nap keeps its processor, and the other is standing by (package procs). So no thread is in the runtime's poller, and a message from a
// keeper or a neighbour wakes nobody, at either end's cost. It waits for the next turn, and there goes before the calls.
// If a turn takes too long, the other processor is let go, and the loop sleeps in the usual way until it is standing by again.
type loop struct {
	wanted chan struct{} // has a value if a reader has come while the loop was resting

	mu      sync.Mutex // guards the next two
	readers []chan<- struct{}
	turning bool

	// Only the loop's goroutine uses the rest.
	timer    *Timer
	bell     *bell
	runnable [1]metrics.Sample
}

// theLoop returns nil if the process had no file descriptors to spare.
var theLoop = sync.OnceValue(func() *loop {
	l := &loop{wanted: make(chan struct{}, 1), timer: NewTimer(), bell: newBell()}
	if l.timer == nil || l.bell == nil {
		return nil
	}
	l.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	go func() {
		for range l.wanted {
			l.turnWhileWanted()
		}
	}()
	return l
})

// await returns at the next turn. The channel is the reader's own, and has room for one value.
func (l *loop) await(turn chan struct{}) {
	l.mu.Lock()
	if l.readers = append(l.readers, turn); !l.turning {
		l.turning = true
		l.wanted <- struct{}{}
	}
	l.mu.Unlock()
	<-turn
}

func (l *loop) turnWhileWanted() {
	for turn, hurriedFor, unused := 0, 0, 0; ; turn++ {
		next := time.Now().Add(clock.UntilBeat(Interval))
		if unused++; l.release() {
			unused = 0
			procs.Pulse()
		} else if unused >= lingerFor && l.rest() {
			return
		}
		if hurriedFor = max(hurriedFor-1, 0); hurried.Swap(false) {
			hurriedFor = hurryFor
		}
		mustListen := hurriedFor > 0 || unused > 0 || turn%idleEvery == 0
		mayNap := !mustListen && procs.StandingBy() && l.runWhatIsReady() && procs.StandingBy()
		switch left := time.Until(next); {
		case left <= 0:
		case mayNap:
			clock.Nap(left)
			l.runWhatIsReady()
		default:
			l.timer.Sleep(left)
		}
	}
}

// release gives every reader that waits its turn, and reports whether there was any.
func (l *loop) release() (any bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, turn := range l.readers {
		turn <- struct{}{}
	}
	any, l.readers = len(l.readers) > 0, l.readers[:0]
	return any
}

// rest fails if a reader has just come.
func (l *loop) rest() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turning = len(l.readers) > 0
	return !l.turning
}

// runWhatIsReady lets other goroutines run, those that wait for the network among them. It reports whether they have all finished.
func (l *loop) runWhatIsReady() (finished bool) {
	const mostYields = 3 // what is still not finished is long work, which yields too
	l.bell.await()
	for range mostYields {
		if metrics.Read(l.runnable[:]); l.runnable[0].Value.Uint64() == 0 {
			return true
		}
		runtime.Gosched()
	}
	return false
}

// A bell makes the runtime poll the network, which it does only when it has nothing else to run.
type bell struct {
	raw syscall.RawConn

	// One wait's state, which a closure would have to allocate.
	step func(fd uintptr) (done bool)
	rung bool
}

func newBell() *bell {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	b := new(bell)
	b.raw, _ = os.NewFile(uintptr(fd), "bell").SyscallConn() // it is open
	b.step = b.ring
	return b
}

// await returns once the poller has heard the bell.
func (b *bell) await() {
	b.rung = false
	_ = b.raw.Read(b.step) // it is never closed
}

// ring is called once before the wait and once after. The poller hears of each write, so the count never needs to be read.
func (b *bell) ring(fd uintptr) (done bool) {
	if b.rung {
		return true
	}
	b.rung = true
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	return errno != 0
}
