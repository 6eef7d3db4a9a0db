//go:build !linux

package ride

import "net"

// A Rider never rides here.
type Rider struct{ waiter }

// NewRider returns nil.
func NewRider(net.Conn) *Rider { return nil }

// Read leaves the read to its caller.
func (*Rider) Read([]byte, bool) int { return 0 }
