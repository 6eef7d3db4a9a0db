//go:build !linux

package pace

import (
	"net"
	"time"
)

// Conn changes nothing here.
func Conn(c net.Conn) net.Conn { return c }

// A Timer is only the runtime's here.
type Timer struct{}

// NewTimer returns a timer.
func NewTimer() *Timer { return new(Timer) }

// Sleep returns after d.
func (*Timer) Sleep(d time.Duration) { time.Sleep(d) }

// Close does nothing here.
func (*Timer) Close() {}

// BeforeWait reports that c is not paced.
func BeforeWait(net.Conn, func()) bool { return false }
