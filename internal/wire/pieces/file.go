package pieces

import (
	"context"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"sync"
)

// A File holds the pieces of one snapshot. It has one writer, and may be read while it grows.
// It has no name, so a crash leaves nothing behind.
type File struct {
	file *os.File

	mu     sync.Mutex    // guards the rest
	pieces []extent      // only ever appended to
	grown  chan struct{} // closed when that happens; nil once the file is finished
	err    error
}

// An extent is where a piece lies in its file.
type extent struct {
	at, size int64
	checksum uint32
	digest   []byte // nil in a gate's file
}

func (e extent) end() int64 { return e.at + e.size }

// Create makes an empty file in a folder.
func Create(dir string) (*File, error) {
	file, err := os.CreateTemp(dir, "spool-")
	if err != nil {
		return nil, err
	}
	os.Remove(file.Name())
	return &File{file: file, grown: make(chan struct{})}, nil
}

func (f *File) append(piece, digest []byte) error {
	e := extent{size: int64(len(piece)), checksum: crc32.ChecksumIEEE(piece), digest: digest}
	if _, err := f.file.Write(piece); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := len(f.pieces); n > 0 {
		e.at = f.pieces[n-1].end()
	}
	close(f.grown)
	f.pieces, f.grown = append(f.pieces, e), make(chan struct{})
	return nil
}

// Finish says that no more will be written, and why if the snapshot is not whole.
func (f *File) Finish(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.grown)
	f.grown, f.err = nil, err
}

// Failed reports whether the file was finished with an error.
func (f *File) Failed() bool {
	_, _, err := f.state()
	return err != nil
}

// Close frees the disk.
func (f *File) Close() { f.file.Close() }

func (f *File) state() (pieces []extent, grown <-chan struct{}, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.pieces, f.grown, f.err
}

// await returns the pieces once there are more than n, or the file is finished.
func (f *File) await(ctx context.Context, n int) ([]extent, error) {
	for {
		pieces, grown, err := f.state()
		if err != nil || len(pieces) > n || grown == nil {
			return pieces, err
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// read returns a piece, in buf if it fits.
func (f *File) read(buf []byte, e extent) ([]byte, error) {
	buf = slices.Grow(buf[:0], int(e.size))[:e.size]
	if _, err := f.file.ReadAt(buf, e.at); err != nil || crc32.ChecksumIEEE(buf) != e.checksum {
		return nil, errors.Join(errors.New("the disk has damaged a snapshot on its way to a gate"), err)
	}
	return buf, nil
}
