package limiter

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/subject"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// A gate that stops with no heir leaves its counts of subjects on its disk, for its next incarnation. They say which
// times they cover, so a file that is old, or is read twice, does no harm. The file is parcels, in gzip for its checksum.
// A gate that stops before it has taken the file adds to it.

const subjectFileName = "subjects"

func (q *Limiter) bequeathSubjects() {
	err := errors.New("the gate has no data folder")
	if q.cfg.Data != "" {
		err = slowdisk.Save(q.writeSubjects)
	}
	if err != nil && q.table.HasSubjects() {
		q.log.Warn("stopping before any gate has this one's counts of subjects, so those will be refused until their windows end", "error", err)
	}
}

func (q *Limiter) writeSubjects() error {
	q.subjectFile.Lock()
	defer q.subjectFile.Unlock()
	if err := atomicfile.MakeFolder(q.cfg.Data); err != nil {
		return err
	}
	path := filepath.Join(q.cfg.Data, subjectFileName)
	found := checkParcels(path)
	if atomicfile.StateOf(found) == atomicfile.Unreadable {
		return found
	}
	return atomicfile.WriteStream(path, func(file io.Writer) error {
		checked, _ := gzip.NewWriterLevel(file, gzip.NoCompression)
		write := func(p *nodev1.SubjectParcel) error {
			_, err := protodelim.MarshalTo(checked, p)
			return err
		}
		if isUntaken := found == nil; isUntaken {
			if err := readParcels(path, write); err != nil {
				return err
			}
		}
		return errors.Join(q.subjects.Bequeath(q.clock.Now(), write), checked.Close())
	})
}

// inheritSubjects takes what the gate's last stop left. It returns when ctx ends, though the disk may hang.
func (q *Limiter) inheritSubjects(ctx context.Context) {
	if q.cfg.Data == "" {
		return
	}
	read := make(chan error, 1)
	go func() { read <- atomicfile.KeepReading(ctx, q.log, func() error { return q.readSubjects(ctx) }) }()
	select {
	case err := <-read:
		if err != nil && !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
			q.log.Warn("cannot use the counts of subjects that this gate left on its disk, so any that it counted are refused until their windows end", "error", err)
		}
	case <-ctx.Done():
	}
}

func (q *Limiter) readSubjects(ctx context.Context) error {
	path := filepath.Join(q.cfg.Data, subjectFileName)
	if err := checkParcels(path); err != nil {
		return err // the checksum comes last
	}
	q.subjects.SetInheriting(true)
	defer q.subjects.SetInheriting(false)
	const askEvery = 10 * time.Millisecond
	for (!q.leased() || q.table.Horizon().Deal == 0) && clock.Sleep(ctx, askEvery) {
	}
	err := readParcels(path, func(p *nodev1.SubjectParcel) error {
		for {
			if err := q.subjects.Take(p, q.clock.Now()); !errors.Is(err, subject.ErrEarly) || !clock.Sleep(ctx, askEvery) {
				return err
			}
		}
	})
	q.subjectFile.Lock()
	defer q.subjectFile.Unlock()
	if ctx.Err() != nil || q.subjects.Stopped() { // the file may be this gate's own by now
		return nil
	}
	if atomicfile.StateOf(err) != atomicfile.Unreadable {
		_ = os.Remove(path) // if it stays, it is only read again
	}
	return err
}

func checkParcels(path string) error {
	return readParcels(path, func(*nodev1.SubjectParcel) error { return nil })
}

func readParcels(path string, take func(*nodev1.SubjectParcel) error) error {
	return atomicfile.ReadStream(path, func(file io.Reader) error { return decodeParcels(file, take) })
}

func decodeParcels(file io.Reader, take func(*nodev1.SubjectParcel) error) error {
	checked, err := gzip.NewReader(file)
	for buffered := bufio.NewReader(checked); err == nil; {
		p := new(nodev1.SubjectParcel)
		if err = protodelim.UnmarshalFrom(buffered, p); err == io.EOF {
			return nil
		} else if err == nil {
			err = take(p)
		}
	}
	return err
}
