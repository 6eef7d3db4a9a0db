package overload

import (
	"net"
	"time"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

// Between two questions to the kernel, askEvery bytes are read and askGap passes. With cold caches a question costs as much as ten
// decisions, and nobody heeds a wait that is shorter than the gap.
const askEvery, askGap = 8 << 10, 4 * time.Millisecond

// rest is a time between two reads that shows a reader to be keeping up, unless the second is large.
const rest = 500 * time.Microsecond

// Arrivals tells a connection's reader how long its calls lay in the socket, which is their queue.
//
// The kernel says only when the last byte came. That is enough for a reader that never catches up. But on full cores each reader
// catches up in its turn, and then waits for all the others while fresh bytes keep coming. A probe times that wait.
type Arrivals struct {
	// unread says how many bytes are in the socket, and how long ago the last of all came.
	unread func() (bytes int, quiet time.Duration)
	probe  *Probe // may be nil

	read, asked int64 // bytes so far, and when unread was last called or the reader rested
	lastRead    time.Duration
	nextAsk     time.Duration
	marks       []mark // in order
}

// ArrivalsAt returns those of a connection.
func ArrivalsAt(c net.Conn, probe *Probe) Arrivals {
	return Arrivals{probe: probe, unread: func() (int, time.Duration) { return socket.Unread(c) }}
}

// A mark says that all bytes before an offset had come by a time.
type mark struct {
	offset int64
	by     time.Duration
}

// Read notes that some bytes have just been read, and returns a time by which the first had come.
func (a *Arrivals) Read(bytes int, now time.Duration) (arrived time.Duration) {
	passed := 0
	for passed < len(a.marks) && a.marks[passed].offset <= a.read {
		passed++
	}
	a.marks = a.marks[:copy(a.marks, a.marks[passed:])]
	var lag time.Duration
	if gap := now - a.lastRead; gap > rest {
		if a.asked = a.read; gap > slowLap && a.probe != nil {
			lag = min(gap, a.probe.lag(bytes >= askEvery/2))
		}
	}
	a.lastRead = now
	if a.read += int64(bytes); a.read-a.asked >= askEvery && now >= a.nextAsk {
		a.nextAsk = now + askGap
		left, quiet := a.unread()
		a.asked, a.marks = a.read, append(a.marks, mark{a.read + int64(left), now - max(quiet, lag)})
	}
	if len(a.marks) == 0 {
		return now - lag
	}
	return min(a.marks[0].by, now-lag)
}
