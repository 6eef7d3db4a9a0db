//go:build !linux

package clock

import "time"

func bootID() uint64        { return 0 }
func uptime() time.Duration { return 0 }
