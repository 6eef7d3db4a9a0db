package http1

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/procs"
)

const (
	round = 32 // the most connections that a loop takes at a time

	alone = time.Millisecond // how long a sweep of the queue may take before help is called

	// The runtime takes the core from a goroutine that has run for 10 ms and is in a system call,
	// and then looks for the next such 50 times in a row, waking for each.
	yieldEvery = 4 * time.Millisecond
	// A loop keeps its core for so long after a request, unless the process has too few to spare one.
	holdFor  = 20 * time.Millisecond
	fewCores = 4
)

// loops gives connections their turns, from one epoll queue.
//
// The kernel is most of a request's cost, and the part of that which can be saved is sleeping and
// waking. A loop for each core, with connections dealt among them, wakes for nearly every request
// until the machine is almost full. So here one loop does all that it can, and only when it has
// found whole rounds waiting for a while does it call another, which stays for as long as it finds the same.
//
// The queue is first in, first out, and the kernel does not say how long anything has been in it.
// So whenever it is long we send a marker through it, and time that.
type loops struct {
	*Server
	epoll  int
	marker int     // an eventfd, which is always ready; its id is zero
	sharer *sharer // nil unless the process has one core

	help    chan struct{}
	done    atomic.Bool
	running sync.WaitGroup // loops, and requests that wait
}

func startLoops(s *Server) (*loops, error) {
	epoll, err1 := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	marker, err2 := unix.Eventfd(0, unix.EFD_CLOEXEC)
	l := &loops{Server: s, epoll: epoll, marker: marker, help: make(chan struct{})}
	err := errors.Join(err1, err2, l.watch(unix.EPOLL_CTL_ADD, marker, 0, readyAtAll))
	if err == nil && cap(s.turns) == 1 {
		l.sharer, err = newSharer(epoll)
	}
	if err != nil {
		l.release()
		return nil, os.NewSyscallError("epoll", err)
	}
	l.running.Go(l.lead)
	for range procs.Most() - 1 {
		l.running.Go(l.assist)
	}
	return l, nil
}

// stop does not wait for requests that do.
func (l *loops) stop() {
	l.done.Store(true)
	l.requeue(l.marker, 0)
	go func() {
		l.running.Wait()
		l.release()
	}()
}

func (l *loops) release() {
	l.sharer.close()
	unix.Close(l.epoll)
	unix.Close(l.marker)
}

// The events that queue a file. A connection is watched for room to write only while that matters,
// since a Unix socket reports it each time that its peer reads.
const (
	readable   = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	readyAtAll = readable | unix.EPOLLOUT
)

func (l *loops) watch(op, fd int, id int32, events uint32) error {
	return unix.EpollCtl(l.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: id})
}

// requeue puts a file at the back of the queue, as soon as it can be read or written.
func (l *loops) requeue(fd int, id int32) {
	_ = l.watch(unix.EPOLL_CTL_MOD, fd, id, readyAtAll) // it is there, so this cannot fail
}

func (l *loops) lead() {
	var yielded, began time.Duration
	sweeping := false // the last round was full, and so has every one since began
	events, together, n := make([]unix.EpollEvent, round), make([]*Exchange, round), 0
	found := func(uintptr) bool {
		if n = l.poll(events, 0); n <= 0 {
			yielded = l.now()
		}
		return n > 0
	}
	for !l.done.Load() {
		switch {
		case sweeping:
			n = l.poll(events, 0)
		case l.sharer != nil:
			l.sharer.await(found)
		default:
			n = l.await(events)
		}
		now := l.now()
		if !sweeping {
			began = now
		}
		sweeping = n == round
		l.serve(events[:max(n, 0)], together, now-began >= alone)
		switch {
		case l.sharer == nil && now-yielded > yieldEvery:
			yielded = now
			runtime.Gosched()
		case l.sharer != nil && now-yielded > shareEvery:
			l.sharer.yield()
			yielded = l.now()
		}
	}
}

// await sleeps until something is ready, or it is interrupted.
func (l *loops) await(events []unix.EpollEvent) (n int) {
	if cap(l.turns) > fewCores && procs.HasAll() {
		n = l.poll(events, holdFor)
	}
	if n == 0 {
		n, _ = unix.EpollWait(l.epoll, events, -1)
	}
	return n
}

// poll keeps its core from the runtime, whose monitor would take it back and then stay awake for more.
// A signal ends it, so it does not hold up a collection.
func (l *loops) poll(events []unix.EpollEvent, wait time.Duration) int {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(wait.Milliseconds()), 0, 0)
	return int(n)
}

func (l *loops) assist() {
	for events, together := make([]unix.EpollEvent, round), make([]*Exchange, round); ; {
		select {
		case <-l.stopped:
			return
		case <-l.help:
		}
		for n := round; n == round; {
			n = l.poll(events, 0)
			l.serve(events[:max(n, 0)], together, true)
		}
	}
}

// serve gives a round of connections a turn each: all their reads, then their answers, then their writes.
func (l *loops) serve(events []unix.EpollEvent, together []*Exchange, late bool) {
	if len(events) < round {
		l.backlog.Clear()
	} else if late {
		l.fallBehind()
	}
	size := turnSize
	if l.backlog.Waited() >= longQueue {
		size = shortTurn
	}
	var conns [round]*conn
	l.mu.RLock()
	for i, e := range events {
		conns[i] = l.conns[e.Fd]
	}
	l.mu.RUnlock()
	scratches := make([]*scratch, 0, round)
	for i, e := range events {
		if c := conns[i]; c != nil && c.tryAcquire() {
			if d := l.open(c, size, e.Events&unix.EPOLLRDHUP != 0); d != nil {
				scratches = append(scratches, d)
			}
		} else if e.Fd == 0 {
			l.backlog.Arrived()
		}
	}
	l.answer(scratches, together)
	for _, d := range scratches {
		l.close(d)
	}
}

// fallBehind calls for help. If there is none, every core has a loop, and they must make way for
// the rest of the process.
func (l *loops) fallBehind() {
	procs.Widen()
	if l.backlog.Mark() {
		l.requeue(l.marker, 0)
	}
	select {
	case l.help <- struct{}{}:
	default:
		if l.sharer == nil { // or one long task would leave the only loop a round in every 10 ms
			runtime.Gosched()
		}
	}
}
