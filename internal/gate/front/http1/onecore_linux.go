package http1

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/gate/front/pace"
)

// shareEvery is how long a loop keeps the only core. It is just under the 10 ms after which the runtime would take it.
const shareEvery = 8 * time.Millisecond

// A sharer lets the loop of a process with one core wait in the runtime's poller. If it slept in the kernel, or
// merely yielded, no thread would watch the process's other sockets, and the runtime would look at them only every 10 ms.
type sharer struct {
	queue *os.File // the loops' epoll queue, which is readable when any of its files is ready
	raw   syscall.RawConn
	timer *pace.Timer
}

func newSharer(epoll int) (*sharer, error) {
	fd, err := unix.FcntlInt(uintptr(epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(fd, true) // which has the runtime watch it
	s := &sharer{queue: os.NewFile(uintptr(fd), "epoll"), timer: pace.NewTimer()}
	s.raw, _ = s.queue.SyscallConn() // it is open
	return s, err
}

// await calls found now, and then whenever something may be ready, until it returns true.
func (s *sharer) await(found func(uintptr) bool) { _ = s.raw.Read(found) } // it is not closed while a loop runs

// yield returns once the runtime has polled its sockets.
func (s *sharer) yield() { s.timer.Sleep(time.Nanosecond) }

func (s *sharer) close() {
	if s != nil {
		s.queue.Close()
		s.timer.Close()
	}
}
