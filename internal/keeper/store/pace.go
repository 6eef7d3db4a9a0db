package store

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flush takes a thread for a second or so. A keeper that is allowed a fifth of a core would spend all of that
// on the flush for five seconds, while revocations waited. So flushes and compactions can be asked to go slowly.
const (
	// easedBytesPerSecond takes about a fortieth of a core, and is twice what the usual sessions fill.
	easedBytesPerSecond = 512 << 10
	longestPause        = 100 * time.Millisecond
	// easedMemory is the most that may wait to be flushed meanwhile. Writes would stall at twice as much.
	easedMemory = 3 * memTableBytes
)

type easing struct {
	until   atomic.Pointer[time.Time] // nil until Ease is first called
	waiters atomic.Int32              // callers that are waiting for a flush
}

// suspend is for whoever is about to wait for a flush.
func (e *easing) suspend() (resume func()) {
	e.waiters.Add(1)
	return func() { e.waiters.Add(-1) }
}

// Ease slows flushes and compactions for a while, as far as they can wait.
func (s *Store) Ease(d time.Duration) { s.easing.until.Store(new(time.Now().Add(d))) }

// pauseFor returns how long to wait before writing so many bytes of a table.
func (s *Store) pauseFor(bytes int) time.Duration {
	if until := s.easing.until.Load(); until == nil || time.Now().After(*until) || s.easing.waiters.Load() > 0 {
		return 0
	}
	if m := s.db.Metrics(); m.MemTable.Size > easedMemory || backlogged(m) {
		return 0
	}
	return min(time.Duration(bytes)*time.Second/easedBytesPerSecond, longestPause)
}

// A pacedFS pauses before each write to a table.
type pacedFS struct {
	vfs.FS
	pauseFor func(bytes int) time.Duration
}

func (fs *pacedFS) Unwrap() vfs.FS { return fs.FS }

func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") || category == stagedCategory {
		return f, err
	}
	return pacedFile{f, fs.pauseFor}, nil
}

type pacedFile struct {
	vfs.File
	pauseFor func(bytes int) time.Duration
}

func (f pacedFile) Write(p []byte) (int, error) {
	time.Sleep(f.pauseFor(len(p)))
	return f.File.Write(p)
}
