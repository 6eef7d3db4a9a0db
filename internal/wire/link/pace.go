package link

import (
	"net"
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

	// An honest peer sends four pings a second, and some minutes' worth may have piled up while nobody read.
	pingsPerSecond, pingBurst = 100, 1000
)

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
