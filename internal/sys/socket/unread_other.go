//go:build !linux || 386

package socket

import (
	"net"
	"time"
)

// Unread cannot tell here.
func Unread(net.Conn) (bytes int, quiet time.Duration) { return 0, 0 }
