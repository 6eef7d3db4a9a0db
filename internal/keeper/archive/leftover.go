package archive

import (
	"errors"
	"fmt"
	"sync"
)

// A leftover is some files that an earlier start left. Until they have been read, nothing replaces them and no keeper gives a bill.
type leftover struct {
	mu   sync.Mutex
	read func() error // fails only if a file is unreadable; nil once it has succeeded
}

// take reads the files, unless that has been done.
func (l *leftover) take() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.read == nil {
		return nil
	} else if err := l.read(); err != nil {
		return fmt.Errorf("read what the last start left: %w", err)
	}
	l.read = nil
	return nil
}

// takeLeftovers tells the other keepers if it fails, so that they give no bill without those counts.
func (a *Archive) takeLeftovers() {
	failed := errors.Join(a.inbox.left.take(), a.keys.left.take(), a.rosters.left.take(), a.journal.unread.take(), a.journal.replay())
	a.warn(failed)
	a.folder.changeCondition(func(c *condition) { c.unsaved = failed != nil })
}
