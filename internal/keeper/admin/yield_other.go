//go:build !linux

package admin

// atLowPriority just runs work here, where a thread has no priority of its own.
func atLowPriority(_ int, work func() error) error { return work() }
