package reporter

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
)

// Bills wait for each start of a gate until it is known to have ended, since one that is only paused or cut off still has
// its last counts. A later start under its name proves nothing. But its data folder can, in two ways:
//
//   - A start that stops cleanly says so there, once all its parts are saved. That holds in any copy of the folder.
//   - A start locks its file there for as long as it runs. If the next can lock that very file, in the same boot of the same
//     machine, the process has ended. A copy proves nothing, and nor does a reboot, which looks just like a cloned disk.
//
// A start empties its file while it cannot save its parts, since the next would not find them all.

const (
	// startsDir has a file for each of the last few starts. That of one which is running holds its own identity.
	startsDir = "usage-starts"
	// hasEnded is what the file holds once its start is known to have ended.
	hasEnded = "ended\n"
)

// starts is what the data folder says of this start and of earlier ones.
type starts struct {
	data string
	own  uint64

	// Only the goroutine of keepOnDisk uses these.
	file     *os.File // this start's, which it has locked; or nil
	vouching bool     // the file holds its identity

	ended atomic.Pointer[[]uint64] // earlier starts, latest first
}

func (s *starts) path(start uint64) string {
	return filepath.Join(s.data, startsDir, fmt.Sprintf("%016x", start))
}

// identityOf tells an open file from any copy of it, and from itself in another boot. It is empty if that cannot be done.
// While a process has a file open, no other file can take its inode.
func identityOf(f *os.File) string {
	var stat unix.Stat_t
	if boot := clock.BootID(); boot != 0 && unix.Fstat(int(f.Fd()), &stat) == nil {
		return fmt.Sprintf("boot %x, device %x, inode %d\n", boot, stat.Dev, stat.Ino)
	}
	return ""
}

func tryLock(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// findEnded returns the earlier starts that have provably ended, latest first. It removes the files that never will prove anything.
func (s *starts) findEnded() (ended []uint64) {
	entries, _ := os.ReadDir(filepath.Join(s.data, startsDir)) // whatever cannot be read proves nothing
	written := map[uint64]time.Time{}
	for _, e := range entries {
		start, err := strconv.ParseUint(e.Name(), 16, 64)
		if err != nil {
			continue
		}
		f, err := os.Open(s.path(start))
		if err != nil {
			continue
		}
		isUnlocked := tryLock(f) == nil
		switch text, _ := io.ReadAll(f); {
		case string(text) == hasEnded, isUnlocked && len(text) > 0 && string(text) == identityOf(f):
			ended = append(ended, start)
			if info, err := f.Stat(); err == nil {
				written[start] = info.ModTime()
			}
		case isUnlocked:
			_ = os.Remove(f.Name())
		}
		f.Close()
	}
	slices.SortFunc(ended, func(a, b uint64) int { return written[b].Compare(written[a]) })
	return ended
}

// answerFor has every claim name the latest of some starts, also once the log has heard, since a restore can make it forget.
// If some of their parts may be damaged, no start ever answers for them.
func (s *starts) answerFor(ended []uint64, partsIntact bool) {
	var kept []uint64
	for _, start := range ended {
		if partsIntact && len(kept) < usage.StartsInClaim {
			kept = append(kept, start)
			s.markEnded(start)
		} else {
			_ = os.Remove(s.path(start))
		}
	}
	s.ended.Store(&kept)
}

func (s *starts) endedBefore() []uint64 {
	if ended := s.ended.Load(); ended != nil {
		return *ended
	}
	return nil
}

// write keeps this start's file, and is told whether the folder has all of its parts. If it fails, bills only wait for more than they need.
func (s *starts) write(saved bool) {
	if s.file == nil {
		f, err := os.OpenFile(s.path(s.own), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return
		} else if tryLock(f) != nil {
			f.Close()
			return
		}
		s.file = f
	}
	if !saved {
		s.vouching = false
		_ = s.file.Truncate(0) // which a full disk allows
	} else if !s.vouching {
		_, err := s.file.WriteAt([]byte(identityOf(s.file)), 0) // it need not outlast the boot
		s.vouching = err == nil
	}
}

// markEnded records that a start has saved its last parts, in a way that outlasts the boot.
func (s *starts) markEnded(start uint64) {
	if text, _ := os.ReadFile(s.path(start)); string(text) != hasEnded {
		_ = atomicfile.WriteSynced(s.path(start), []byte(hasEnded)) // as in write
	}
}

// release lets go of the lock, as the end of the process would.
func (s *starts) release() {
	if s.file != nil {
		s.file.Close()
	}
}
