package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// stagedBytes is the size of each file of a staged snapshot.
const stagedBytes = 32 << 20

// stagedFolder has them, within the state's own.
const stagedFolder = "staged"

// stagedCategory marks those files, which are never written slowly (pace.go).
const stagedCategory vfs.DiskWriteCategory = "staged"

// WriteSnapshot writes the whole state as it is now.
func (s *Store) WriteSnapshot(w io.Writer) error {
	return s.View(func(v *View) error { return v.Dump(w) })
}

// StageSnapshot puts a snapshot on disk beside the state, and returns its position. The
// rows arrive sorted, so they go straight into Pebble's own files, and are written once.
func (s *Store) StageSnapshot(r io.Reader) (*nodev1.Position, error) {
	head, err := s.stage(r, func(*nodev1.Head) {})
	return head.GetPosition(), err
}

// InstallSnapshot replaces the state with the staged snapshot, atomically and durably.
func (s *Store) InstallSnapshot() error {
	s.staging.Lock()
	defer s.staging.Unlock()
	if len(s.staged) == 0 {
		return errors.New("no snapshot is staged")
	}
	defer s.easing.suspend()() // Pebble first flushes all that is to be replaced
	all := pebble.KeyRange{Start: heads.row(), End: endOfTables.row()}
	if _, err := s.db.IngestAndExcise(context.Background(), s.staged, nil, nil, all); err != nil {
		return s.fail(err)
	}
	return errors.Join(s.discardStaged(), s.load())
}

// Restore replaces the state with a backup. refound gives it a position in a new history,
// whose index becomes the version; the versions in between are lost.
func (s *Store) Restore(backup io.Reader, refound func(*nodev1.Head) *nodev1.Position) (lost *nodev1.VersionRange, err error) {
	_, err = s.stage(backup, func(head *nodev1.Head) {
		head.Position = refound(head)
		if k := head.Position.GetTimekeeping(); k != nil {
			k.Attests = true
		}
		lost = &nodev1.VersionRange{After: head.Version, Before: head.Position.GetIndex()}
		head.Version = lost.Before
		head.Lost = append(head.Lost, lost)
	})
	if err != nil {
		return nil, err
	}
	return lost, s.InstallSnapshot()
}

// stage writes a dump into files that InstallSnapshot can ingest. amend may change the head before that is written.
func (s *Store) stage(r io.Reader, amend func(*nodev1.Head)) (head *nodev1.Head, err error) {
	s.staging.Lock()
	defer s.staging.Unlock()
	if err := errors.Join(s.discardStaged(), s.opts.FS.MkdirAll(s.stagingDir(), 0o700)); err != nil {
		return nil, s.fail(err)
	}
	w := &stager{store: s}
	err = ReadDump(r, func(key, value []byte) (err error) {
		if err := checkRow(key, value); err != nil {
			return fmt.Errorf("%w; %s", err, replog.UpgradeAdvice)
		}
		if head != nil {
			return w.add(key, value)
		}
		if !bytes.Equal(key, heads.row()) {
			return errDamaged
		}
		if head, err = parseHead(value); err != nil {
			return err
		}
		amend(head)
		if value, err = proto.Marshal(head); err != nil {
			return err
		}
		return w.add(key, value)
	})
	if err = errors.Join(err, w.finishFile()); err == nil && head == nil {
		err = errors.New("the copy of the state is empty")
	}
	if err != nil {
		return nil, errors.Join(err, s.discardStaged())
	}
	return head, nil
}

// checkRow fails if a row holds policy that this release does not understand. A keeper that stopped at
// the command which wrote such a row must not get past it by copying a newer keeper's state.
// A new table is not seen here, and needs a new format.
func checkRow(key, value []byte) error {
	switch table(key[0]) {
	case tenants, rules, limits:
		return known.Unmarshal(afterNumber(value), new(tollgatev1.Change))
	case profiles:
		return known.Unmarshal(value, new(nodev1.Profile))
	case tokens:
		return known.Unmarshal(value, new(tollgatev1.Token))
	}
	return nil
}

func (s *Store) stagingDir() string { return s.opts.FS.PathJoin(s.dir, stagedFolder) }

func (s *Store) discardStaged() error {
	s.staged = nil
	return s.opts.FS.RemoveAll(s.stagingDir())
}

// A stager writes sorted rows into files that Pebble can ingest.
type stager struct {
	store *Store
	file  *sstable.Writer // nil between files
	size  int             // of the rows in file
	last  []byte          // the latest key; each must be above the one before
}

func (w *stager) add(key, value []byte) error {
	if bytes.Compare(key, w.last) <= 0 {
		return errDamaged
	}
	w.last = append(w.last[:0], key...)
	s := w.store
	if w.file == nil {
		path := s.opts.FS.PathJoin(s.stagingDir(), fmt.Sprintf("%d.sst", len(s.staged)))
		f, err := s.opts.FS.Create(path, stagedCategory)
		if err != nil {
			return s.fail(err)
		}
		s.staged = append(s.staged, path)
		w.file = sstable.NewWriter(objstorageprovider.NewFileWritable(f), s.opts.MakeWriterOptions(0, s.db.TableFormat()))
	}
	if err := w.file.Set(key, value); err != nil {
		return s.fail(err)
	}
	w.size += len(key) + len(value)
	if w.size >= stagedBytes {
		return w.finishFile()
	}
	return nil
}

func (w *stager) finishFile() error {
	file := w.file
	w.file, w.size = nil, 0
	if file == nil {
		return nil
	}
	if err := file.Close(); err != nil {
		return w.store.fail(err)
	}
	return nil
}
