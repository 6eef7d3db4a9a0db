package atomicfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"syscall"
	"time"
)

// A State is what a read has shown of a file.
type State int

const (
	// Unreadable means that the read failed. The file may be intact, so it must be read again, and not be replaced, renamed or removed.
	Unreadable State = iota
	// Good means that the file was read, and passed its check.
	Good
	// Absent means that there is no such file.
	Absent
	// Damaged means that the file was read, and failed its check.
	Damaged
)

// RetryEvery is how often a node tries again to read or write a file.
const RetryEvery = 500 * time.Millisecond

var errDamaged = errors.New("the file is damaged")

// StateOf returns what an error of this package's readers says of the file.
func StateOf(err error) State {
	switch {
	case err == nil:
		return Good
	case errors.Is(err, errDamaged):
		return Damaged
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR):
		return Absent
	}
	return Unreadable
}

// Read returns a file's contents, if they pass a check.
func Read(path string, isIntact func([]byte) bool) (data []byte, err error) {
	if err := ReadStream(path, func(r io.Reader) error {
		if data, err = io.ReadAll(r); err == nil && !isIntact(data) {
			return errors.New("it fails its check")
		}
		return err
	}); err != nil {
		return nil, err
	}
	return data, nil
}

// ReadStream has decode read a file. If that fails and the disk did not, the file is damaged.
func ReadStream(path string, decode func(io.Reader) error) error {
	var r reader
	if err := do("open", path, func() (err error) { r.file, err = os.Open(path); return err }); err != nil {
		return err
	}
	defer r.file.Close()
	if err := decode(&r); err != nil && r.failed == nil {
		return fmt.Errorf("%s: %w: %v", path, errDamaged, err)
	}
	return r.failed
}

// A reader remembers the disk's error, whatever a decoder makes of it.
type reader struct {
	file   *os.File
	failed error
}

func (r *reader) Read(p []byte) (n int, err error) {
	if err = do("read", r.file.Name(), func() (err error) { n, err = r.file.Read(p); return err }); err != nil && err != io.EOF {
		r.failed = err
	}
	return n, err
}

// KeepReading calls read until its file is not unreadable or ctx ends, and returns the last result.
func KeepReading(ctx context.Context, log *slog.Logger, read func() error) error {
	err := read()
	if StateOf(err) == Unreadable {
		log.Warn("cannot read a file that the last stop left; will try again", "error", err)
	}
	for StateOf(err) == Unreadable && ctx.Err() == nil {
		select {
		case <-time.After(RetryEvery):
		case <-ctx.Done():
		}
		err = read()
	}
	return err
}

// List returns the names in a folder, in order.
func List(dir string) (names []string, err error) {
	err = do("list", dir, func() error {
		entries, err := os.ReadDir(dir)
		for _, e := range entries {
			names = append(names, e.Name())
		}
		return err
	})
	return names, err
}
