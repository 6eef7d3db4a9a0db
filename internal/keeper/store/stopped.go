package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Stopped is the state on the disk of a keeper that is not running, in any format. It is never written.
type Stopped struct {
	db  *pebble.DB
	fs  vfs.FS
	dir string
}

// OpenStopped opens the state in dir. No keeper can start on it until it is closed.
func OpenStopped(fs vfs.FS, dir string) (*Stopped, error) {
	opts := (&Store{dir: dir, failed: make(chan struct{})}).options(fs, slog.New(slog.DiscardHandler))
	opts.ReadOnly = true
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, fmt.Errorf("the state in %s cannot be opened (is its keeper still running?): %w", dir, err)
	}
	return &Stopped{db, fs, dir}, nil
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

// Tables returns the rows of some tables, which must be in rising order. It reads no others.
func (s *Stopped) Tables(tables []byte) Rows {
	return func(visit func(key, value []byte) error) error {
		root, err := s.db.NewIter(nil)
		if err != nil {
			return err
		}
		v := newView(root, nil)
		for _, t := range tables {
			for key, value := range v.between(table(t).row(), prefixEnd(table(t).row())) {
				if err = visit(key, value); err != nil {
					return errors.Join(err, v.close())
				}
			}
		}
		return v.close()
	}
}

// WasClosed reports whether the keeper is known to have stopped cleanly, and so saved all that it had applied.
func (s *Stopped) WasClosed() bool {
	_, err := s.fs.Stat(s.fs.PathJoin(s.dir, tailFile))
	return err == nil
}

// CopyTo makes a second state in an empty folder, without some tables and with some rows set. A nil value deletes its row.
// The two share their large files, which never change, so the time and the room that it takes go only by the edits.
func (s *Stopped) CopyTo(dir string, dropped []byte, set map[string][]byte) error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		from, to := s.fs.PathJoin(s.dir, name), s.fs.PathJoin(dir, name)
		switch {
		case name == tailFile || name == stagedFolder || name == "LOCK":
		case strings.HasSuffix(name, ".sst"):
			err = vfs.LinkOrCopy(s.fs, from, to)
		default:
			err = vfs.Copy(s.fs, from, to)
		}
		if err != nil {
			return err
		}
	}
	copied := &Store{dir: dir, failed: make(chan struct{})}
	if copied.db, err = pebble.Open(dir, copied.options(s.fs, slog.New(slog.DiscardHandler))); err != nil {
		return err
	}
	b := copied.db.NewBatch()
	for _, t := range dropped {
		err = errors.Join(err, b.DeleteRange(table(t).row(), prefixEnd(table(t).row()), nil))
	}
	for key, value := range set {
		if value == nil {
			err = errors.Join(err, b.Delete([]byte(key), nil))
		} else {
			err = errors.Join(err, b.Set([]byte(key), value, nil))
		}
	}
	if err == nil {
		err = errors.Join(b.Commit(pebble.NoSync), copied.Sync())
	}
	return errors.Join(err, b.Close(), copied.db.Close())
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
