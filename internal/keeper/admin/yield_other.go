//go:build !linux

package admin

// yielding just runs work here, where a thread has no priority of its own.
func yielding(work func() error) error { return work() }
