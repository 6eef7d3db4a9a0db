package link

import (
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

// A reader whose peer never stops sending never waits, and so keeps its thread until the scheduler takes it away, after
// 10 ms. With a few hundred such readers, every call to the node waits behind them all. This file makes them wait instead.

const (
	// What it takes to read, decode and answer a message, at most: so much for each, and so much more for each byte.
	messageCost, byteCost = 10 * time.Microsecond, 15 * time.Nanosecond
	// paceBurst is how long a Pace saves up what is not used.
	paceBurst = 40 * time.Millisecond

	// An honest peer sends two pings a second, and some minutes' worth may have piled up while nobody read.
	pingsPerSecond, pingBurst = 100, 1000

	// A gate's reader gives way once it has had both so many bytes and so much time. Small messages
	// seldom reach the first, and a large one that is quick to read seldom reaches the second.
	bytesPerTurn, timePerTurn = 16 << 10, time.Millisecond
)

// A yielding socket has its reader give way to other goroutines. It lies under TLS, so it also sees
// work that ends in no decoding: messages that are discarded, and records that hold one byte or none.
type yielding struct {
	net.Conn
	turns chan struct{} // bounds the readers that wait in the scheduler's queue; nil unless the peer is a gate
	since time.Time     // when it last gave way
	read  int           // bytes since then
}

func (y *yielding) Read(p []byte) (int, error) {
	if y.turns != nil && y.read >= bytesPerTurn && time.Since(y.since) >= timePerTurn {
		y.turns <- struct{}{}
		runtime.Gosched()
		<-y.turns
		y.since, y.read = time.Now(), 0
	}
	n, err := y.Conn.Read(p)
	y.read += n
	return n, err
}

// A Pace bounds the processor time that the messages of some Conns take together. They are served in the order in
// which they came, so a Conn waits for at most one message of each other Conn.
type Pace struct{ nanoseconds *rate.Limiter }

// NewPace returns a pace of about so many cores.
func NewPace(cores float64) Pace {
	return Pace{rate.NewLimiter(rate.Limit(cores*float64(time.Second)), int(cores*float64(paceBurst)))}
}

// ReadAt has the Conn read its messages at a pace, which other Conns may share.
func (c *Conn) ReadAt(p Pace) {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	c.pace = p
}

func (c *Conn) awaitPace(size int) error {
	if c.pace.nanoseconds == nil {
		return nil
	}
	return c.await(c.pace.nanoseconds, int(messageCost+time.Duration(size)*byteCost))
}

func (c *Conn) awaitPing() error { return c.await(c.pings, 1) }

// await waits until a limiter has earned so many tokens, or its whole burst if that is less, or until the Conn is closed.
func (c *Conn) await(l *rate.Limiter, tokens int) error {
	now := time.Now()
	wait := l.ReserveN(now, min(tokens, l.Burst())).DelayFrom(now)
	if wait == 0 {
		return nil
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-c.closed:
		return net.ErrClosed
	}
}
