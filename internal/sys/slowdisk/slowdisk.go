// Package slowdisk bounds the wait for a disk that may hang.
package slowdisk

import (
	"errors"
	"time"
)

// Timeout is how long a node waits for a small file, before it goes on without.
// At a stop it waits SaveTimeout for one that holds what would otherwise be lost.
const Timeout, SaveTimeout = 2 * time.Second, 10 * time.Second

// ErrHangs says that the wait was given up.
var ErrHangs = errors.New("the disk does not answer")

// Use runs use, and waits for it for Timeout at most. If it gives up, use may still be running.
func Use(use func() error) error { return within(Timeout, use) }

// Save is Use, with SaveTimeout.
func Save(use func() error) error { return within(SaveTimeout, use) }

func within(timeout time.Duration, use func() error) error {
	done := make(chan error, 1)
	go func() { done <- use() }()
	select {
	case err := <-done:
		return err
	case <-time.After(timeout):
		return ErrHangs
	}
}
