package reporter

import (
	"errors"
	"fmt"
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
// If it cannot do that either, it tells the keepers (backlog.promise).

const (
	// startsDir has a file for each of the last few starts. That of one which is running holds its own identity.
	startsDir = "usage-starts"
	// hasEnded is what the file holds once its start is known to have ended.
	hasEnded = "ended\n"
	// unleasedDir has an empty file for each of those starts that has held no lease. Bills seldom wait for such
	// a start, so its proof is the first to go when there are too many, as after many restarts in one outage.
	unleasedDir = "unleased-starts"
)

// starts is what the data folder says of this start and of earlier ones.
type starts struct {
	data string
	own  uint64

	// Only the goroutine of keepOnDisk uses these.
	file     *os.File // this start's, which it has locked; or nil
	vouching bool     // the file holds its identity
	marked   bool     // it has made the file that says that it is unleased

	leased atomic.Bool
	ended  atomic.Pointer[[]uint64] // earlier starts, latest first
}

func startName(start uint64) string { return fmt.Sprintf("%016x", start) }

func (s *starts) path(start uint64) string {
	return filepath.Join(s.data, startsDir, startName(start))
}

func (s *starts) markPath(start uint64) string {
	return filepath.Join(s.data, unleasedDir, startName(start))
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
func (s *starts) findEnded() (ended []uint64, err error) {
	names, err := atomicfile.List(filepath.Join(s.data, startsDir))
	if err != nil {
		return nil, err
	}
	written := map[uint64]time.Time{}
	for _, name := range names {
		start, err := strconv.ParseUint(name, 16, 64)
		if err != nil || start == s.own {
			continue
		}
		if at, err := s.readProof(start); atomicfile.StateOf(err) == atomicfile.Unreadable {
			return nil, err
		} else if err == nil {
			ended, written[start] = append(ended, start), at
		}
	}
	slices.SortFunc(ended, func(a, b uint64) int { return written[b].Compare(written[a]) })
	return ended, nil
}

// readProof returns when a start's file was written, and fails unless it proves that the start has ended.
func (s *starts) readProof(start uint64) (written time.Time, err error) {
	f, err := os.Open(s.path(start))
	if err != nil {
		return written, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return written, err
	}
	isUnlocked := tryLock(f) == nil
	_, err = atomicfile.Read(f.Name(), func(text []byte) bool {
		hasCrashed := isUnlocked && len(text) > 0 && string(text) == identityOf(f)
		return hasCrashed || string(text) == hasEnded
	})
	if isUnlocked && atomicfile.StateOf(err) == atomicfile.Damaged {
		_ = os.Remove(s.markPath(start))
		_ = os.Remove(f.Name())
	}
	return info.ModTime(), err
}

// answerFor has every claim name the latest of some starts, also once the log has heard, since a restore can make it forget.
// No start may ever answer for one that may lack parts, so it fails if it cannot remove such a one's file.
func (s *starts) answerFor(ended []uint64, mayLackParts func(start uint64) bool) (err error) {
	var kept, leased, unleased []uint64
	for _, start := range ended {
		if _, err := os.Stat(s.markPath(start)); err == nil {
			unleased = append(unleased, start)
		} else {
			leased = append(leased, start)
		}
	}
	latest := min(len(unleased), usage.StartsInClaim/2) // a keeper may have heard these ask
	for _, start := range slices.Concat(unleased[:latest], leased, unleased[latest:]) {
		if !mayLackParts(start) && len(kept) < usage.StartsInClaim {
			kept = append(kept, start)
			s.markEnded(start)
		} else {
			_ = os.Remove(s.markPath(start))
			err = errors.Join(err, atomicfile.RemoveSynced(s.path(start)))
		}
	}
	s.ended.Store(&kept)
	return err
}

// answerAlsoFor adds starts whose proof is not in the data folder, for as long as a claim has room.
func (s *starts) answerAlsoFor(more []uint64) {
	ended := slices.Clone(s.endedBefore())
	for _, start := range more {
		if len(ended) < usage.StartsInClaim && !slices.Contains(ended, start) {
			ended = append(ended, start)
		}
	}
	s.ended.Store(&ended)
}

func (s *starts) endedBefore() []uint64 {
	if ended := s.ended.Load(); ended != nil {
		return *ended
	}
	return nil
}

// write keeps this start's file, and is told whether the folder has all of its parts.
func (s *starts) write(saved bool) (err error) {
	defer s.markUnleased()
	if s.file == nil {
		f, err := os.OpenFile(s.path(s.own), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		} else if tryLock(f) != nil { // on a disk with no locks, only a clean stop proves anything
			return f.Close()
		}
		s.file = f
	}
	switch {
	case saved == s.vouching:
	case saved:
		_, err = s.file.WriteAt([]byte(identityOf(s.file)), 0) // it need not outlast the boot
	default:
		err = s.file.Truncate(0) // which a full disk allows
	}
	if err == nil {
		s.vouching = saved
	}
	return err
}

// markUnleased makes or removes that mark. It is only a hint, so a failure does not matter.
func (s *starts) markUnleased() {
	switch path, isUnleased := s.markPath(s.own), !s.leased.Load(); {
	case isUnleased == s.marked:
	case isUnleased:
		_ = os.Mkdir(filepath.Dir(path), 0o700)
		s.marked = os.WriteFile(path, nil, 0o600) == nil
	default:
		s.marked = os.Remove(path) != nil
	}
}

// markEnded records that a start has saved its last parts, in a way that outlasts the boot.
func (s *starts) markEnded(start uint64) {
	if text, _ := os.ReadFile(s.path(start)); string(text) != hasEnded {
		_ = atomicfile.WriteSynced(s.path(start), []byte(hasEnded)) // if it fails, bills only wait for more than they need
	}
}

// release lets go of the lock, as the end of the process would.
func (s *starts) release() {
	if s.file != nil {
		s.file.Close()
	}
}
