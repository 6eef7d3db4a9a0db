package store

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Stopped is the state on the disk of a keeper that is not running, in any format. It is never written.
type Stopped struct{ db *pebble.DB }

// OpenStopped opens the state in dir. No keeper can start on it until it is closed.
func OpenStopped(fs vfs.FS, dir string) (*Stopped, error) {
	opts := (&Store{dir: dir, failed: make(chan struct{})}).options(fs, slog.New(slog.DiscardHandler))
	opts.ReadOnly = true
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, fmt.Errorf("the state in %s cannot be opened (is its keeper still running?): %w", dir, err)
	}
	return &Stopped{db}, nil
}

// Rows is a [Rows].
func (s *Stopped) Rows(visit func(key, value []byte) error) error {
	root, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	v := newView(root, nil)
	return errors.Join(v.rows(visit), v.close())
}

// Close lets go of the disk.
func (s *Stopped) Close() error { return s.db.Close() }

// refuseOtherFormat fails if the state in dir has a head that this release cannot run with. It looks before Pebble
// opens the folder for writing, which rewrites files even if no row changes. Any other fault is left for that to report.
func refuseOtherFormat(fs vfs.FS, dir string) error {
	s, err := OpenStopped(fs, dir)
	if err != nil {
		return nil
	}
	defer s.Close()
	value, held, err := s.db.Get(heads.row())
	if err != nil {
		return nil
	}
	defer held.Close()
	_, err = parseHead(value)
	return err
}
