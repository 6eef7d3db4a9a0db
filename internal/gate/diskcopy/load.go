package diskcopy

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/known"
	"github.com/tollgate/tollgate/internal/wire/snapcodec"
)

// Load reads and checks the copy. It returns nil if there is none, and deletes one that is damaged.
func (c *Copy) Load(ctx context.Context) *Contents {
	if c == nil {
		return nil
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	l := &loader{Copy: c}
	loaded := make(chan *Contents)
	go func() {
		contents := l.loadOrDelete(ctx)
		select {
		case loaded <- contents:
		case <-ctx.Done():
			if contents != nil {
				contents.Policy.Close()
			}
		}
	}()
	for steps := int64(-1); steps != l.steps.Load(); {
		steps = l.steps.Load()
		select {
		case contents := <-loaded:
			return contents
		case <-ctx.Done():
			return nil
		case <-time.After(diskTimeout):
		}
	}
	c.log.Warn("the disk does not answer, so the gate starts without its copy of the policy")
	return nil
}

type loader struct {
	*Copy
	Contents
	steps atomic.Int64 // rises while the load makes progress
	sizes sizes
	files []string // that belong to the copy
}

// A message is one of the outline or of the journal, with its update, if it has one.
type message struct {
	*nodev1.Feed
	part policy.Part
}

func (l *loader) loadOrDelete(ctx context.Context) *Contents {
	if l.claim() != nil {
		return nil // Run says why
	}
	l.Policy = policy.New(policy.Sizes{})
	err := l.load(ctx)
	switch {
	case ctx.Err() != nil:
	case err == nil:
		// A file that the journal did not lead to must not be taken for the sequel of a later one.
		if err = l.removeAllBut(l.files...); err == nil {
			l.sizes.index, l.Start.Version = l.Index, l.Policy.Version()
			l.sizes.tenants = l.Policy.Stats().Tenants
			l.onDisk = &l.sizes
			return &l.Contents
		}
		fallthrough
	case !errors.Is(err, fs.ErrNotExist):
		l.log.Warn("throwing away the copy of the policy", "error", errors.Join(err, l.removeAllBut()))
	}
	l.Policy.Close()
	return nil
}

func (l *loader) load(ctx context.Context) error {
	f, err := os.Open(l.path(checkpointFile))
	if err != nil {
		return err
	}
	defer f.Close()
	r, header := &recordReader{file: f}, new(nodev1.CopyHeader)
	if kind, data, err := r.next(); err != nil || kind != headerRecord {
		return errors.Join(errDamaged, err)
	} else if known.Unmarshal(data, header) != nil || header.Format != format {
		return errors.New("another release wrote it, in a format that this one does not read")
	}
	// Compiling rules makes much garbage beside a heap that is still small, and no call is waiting for the collector.
	// But the garbage is part of the gate's peak: at 400, a full-size gate took 570 MiB more and was ready no sooner.
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	l.files = []string{checkpointFile}

	// Three goroutines share the work. One fills the tables. One decodes the outline, compiles its rules and decodes the journal.
	// The third applies those, but for their keys and sessions.
	var through uint64
	outline, rows, messages := make(chan []byte, 4096), make(chan func(), 1<<16), make(chan []message, 4)
	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() (err error) {
		if through, err = l.readCheckpoint(ctx, r, outline); err != nil {
			return err
		}
		for loadRows := range rows {
			loadRows()
			l.steps.Add(1)
		}
		return nil
	})
	work.Go(func() error {
		defer close(messages)
		if err := decodeOutline(ctx, outline, messages); err != nil {
			return err
		}
		return l.readJournal(ctx, header, messages)
	})
	work.Go(func() error {
		defer close(rows)
		return l.apply(ctx, messages, rows)
	})
	if err := work.Wait(); err != nil {
		return err
	}
	if l.Start.GetHistory() != header.History || l.Index < through {
		return fmt.Errorf("its journal ends at entry %d, and its checkpoint needs entry %d", l.Index, through)
	}
	return nil
}

// readCheckpoint passes the outline on, restores the rows, and returns the index that the journal must reach.
func (l *loader) readCheckpoint(ctx context.Context, r *recordReader, outline chan<- []byte) (through uint64, err error) {
	kind, data, err := r.next()
	for ; err == nil && kind == outlineRecord && send(ctx, outline, slices.Clone(data)); kind, data, err = r.next() {
		l.sizes.checkpoint += len(data)
		l.steps.Add(1)
	}
	close(outline)
	for ; err == nil && kind == rowsRecord && ctx.Err() == nil; kind, data, err = r.next() {
		if err := l.Policy.RestoreRows(data); err != nil {
			return 0, err
		}
		l.sizes.checkpoint += len(data)
		l.steps.Add(1)
	}
	if err != nil || kind != endRecord || len(data) != 8 {
		return 0, errors.Join(errDamaged, err)
	}
	return binary.LittleEndian.Uint64(data), nil
}

func decodeOutline(ctx context.Context, outline <-chan []byte, messages chan<- []message) error {
	for data := range outline {
		m := new(nodev1.Feed)
		if err := known.Unmarshal(data, m); err != nil {
			return err
		}
		if p := m.GetPart(); p != nil {
			u, err := snapcodec.Unpack(p)
			if err != nil {
				return err
			}
			m.Kind = &nodev1.Feed_Update{Update: u}
		}
		send(ctx, messages, []message{{m, policy.Compile(m.GetUpdate())}})
	}
	return nil
}

// readJournal follows the journal from file to file. A crash may have torn the last record of any of them, so a
// record that fails its check only ends its file. Whatever came before it is a copy of an earlier version.
func (l *loader) readJournal(ctx context.Context, header *nodev1.CopyHeader, messages chan<- []message) error {
	for index := header.Journal; !slices.Contains(l.files, journalFile(index)); {
		f, err := os.Open(l.path(journalFile(index)))
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return err
		}
		l.files = append(l.files, journalFile(index))
		index, err = l.readJournalFile(ctx, &recordReader{file: f, sum: journalSeed(header.History, index)}, index, messages)
		if f.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) readJournalFile(ctx context.Context, r *recordReader, index uint64, messages chan<- []message) (uint64, error) {
	for ctx.Err() == nil {
		kind, data, err := r.next()
		if err != nil || kind != feedRecord {
			break
		}
		var some []message
		for rest := data; len(rest) > 0; {
			encoded, size := protowire.ConsumeBytes(rest)
			if size < 0 {
				return 0, errDamaged
			}
			m := new(nodev1.Feed)
			if err := known.Unmarshal(encoded, m); err != nil {
				return 0, err
			}
			some, index, rest = append(some, message{m, policy.Part{Update: m.GetUpdate()}}), indexOf(m), rest[size:]
		}
		l.sizes.add(len(data), len(some))
		send(ctx, messages, some)
	}
	return index, nil
}

// apply loads the outline, and then replays what follows it in the journal. It passes on the keys and sessions.
func (l *loader) apply(ctx context.Context, messages <-chan []message, rows chan<- func()) error {
	l.Book = book.New()
	replaying := false
	for some := range messages {
		for _, m := range some {
			switch {
			case m.Format != 0 && m.Format < release.OldestFormat:
				return fmt.Errorf("it begins in format %d, whose updates this release does not apply", m.Format)
			case m.GetSnapshotStart() != nil && l.Start == nil:
				l.Start, l.Index, l.Time = m.GetSnapshotStart(), indexOf(m.Feed), m.Time
				m.part.Update = &nodev1.Update{Version: l.Start.Version} // it may have no parts
			case l.Start == nil:
				return errDamaged
			case m.GetSnapshotEnd() != nil:
				replaying = true
			case replaying && indexOf(m.Feed) <= l.Index:
				continue
			case replaying:
				l.Index, l.Time = indexOf(m.Feed), m.Time
				if m.Chapter != nil {
					l.Start.Chapters = lease.Past(l.Start.Chapters).With(m.Chapter)
					if m.Chapter.Lost != nil {
						l.Start.Lost = lease.WithLost(l.Start.Lost, m.Chapter)
					}
				}
			}
			l.Book.Apply(m.Book)
			if m.part.Update != nil {
				if loadRows, err := l.Policy.LoadApart(m.part); err != nil {
					return err
				} else if loadRows != nil {
					send(ctx, rows, loadRows)
				}
			}
		}
		if l.steps.Add(1); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if !replaying {
		return errDamaged
	}
	return nil
}

func send[T any](ctx context.Context, to chan<- T, v T) bool {
	select {
	case to <- v:
		return true
	case <-ctx.Done():
		return false
	}
}
