package archive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/usage"
)

// Keys are divided into buckets by their ids. A bucket's file is the last use of each of its keys, sorted.
const (
	keyBuckets = 64
	// maxBucketKeys is for 128 million keys in all. A gate's key may be stolen, and used to report keys that do not exist.
	maxBucketKeys = 2 << 20
	// maxPendingUses wait in memory, 40 MB of them. Gates keep what is refused.
	maxPendingUses = 4 << 20

	// pendingFile holds the uses that were waiting at a clean stop, and then a sum. Older builds write no sum, and
	// ignore it, since it is shorter than a use. No other keeper may have these uses, so a copy holds the same.
	// Its name is pendingCopy and then the sum, so it stays if another folder is copied over this one.
	pendingFile, pendingCopy = "pending-key-uses", "pending-key-uses.copy."
)

// keysPause returns how long to wait after saving a bucket of so many bytes, which every keeper then copies.
// All buckets have had their turn in two minutes with a thousand keys, in a quarter of an hour with a
// million, and in an hour with forty million.
func keysPause(size int) time.Duration {
	const shortest, smallBytesPerSecond, longestForSmall, largeBytesPerSecond = 2 * time.Second, 2000, 15 * time.Second, 100_000
	return max(min(shortest+time.Duration(size)*time.Second/smallBytesPerSecond, longestForSmall), time.Duration(size)*time.Second/largeBytesPerSecond)
}

// lastUses knows the last day on which each key was used.
type lastUses struct {
	folder  *folder
	left    leftover   // pendingFile, its copies, and the folder's spares
	merging sync.Mutex // held from reading a bucket until it is put
	writing sync.Mutex // held while a file of an only copy is written or deleted

	mu      sync.Mutex // guards the rest
	pending [keyBuckets][]usage.KeyUse
	fresh   [keyBuckets]bool // the bucket has had uses since the start, which the last stop's files so lack
	size    int              // of all of pending
	next    int              // the bucket whose turn it is
	saved   []savedUses      // oldest first
	merged  [keyBuckets]int  // how many uses have left pending since the start

	onlyCopies []onlyCopy
}

// savedUses have just been merged into a bucket, which no other keeper may have copied yet.
type savedUses struct {
	uses []usage.KeyUse
	at   time.Time
}

const savedUsesKept = time.Minute

func openLastUses(f *folder) *lastUses {
	u := &lastUses{folder: f, next: rand.N(keyBuckets)} // so keepers that crash often do not always leave the same buckets till last
	u.left.read = u.readLeft
	return u
}

func (u *lastUses) readLeft() error {
	f := u.folder
	for ; len(f.spares) > 0; f.spares = f.spares[1:] {
		spare := f.spares[0]
		switch data, err := atomicfile.Read(f.path(spare), spare.holds); atomicfile.StateOf(err) {
		case atomicfile.Unreadable:
			return err
		case atomicfile.Good:
			if _, err := u.merge(spare.key, splitUses(data)); err != nil {
				return err
			} else if f.lacks(spare) { // if it had every use, it has become the bucket's file
				f.remove(spare)
			}
		}
	}
	left, err := readPending(f)
	if err != nil {
		return err
	}
	taken, paths, err := readOnlyCopies(f)
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	fresh := u.fresh
	u.hold(splitUses(left))
	u.hold(splitUses(taken))
	if u.fresh = fresh; len(left) >= usage.KeyUseSize {
		u.next = int(bucketOf(usage.KeyUse(left)).number)
	}
	for _, path := range paths {
		u.noteOnlyCopy(path)
	}
	return nil
}

// readPending returns the uses that the last clean stop left, here and in any folder that was copied here.
// If some are lost, any bucket may lack them, so all count as damaged.
func readPending(f *folder) (uses []byte, err error) {
	report := func(path string) {
		f.log.Error("a file of the last uses that waited at a stop is damaged", "file", path)
	}
	path, sameAsFirst := filepath.Join(f.dir, pendingFile), ""
	firstLost, copyLost := false, false
	// An older build wrote one with no sum; or it was cut short, and the copy has the rest.
	isUsable := func(data []byte) bool { return hasSum(data) || len(data) > 0 && len(data)%usage.KeyUseSize == 0 }
	switch data, err := atomicfile.Read(path, isUsable); atomicfile.StateOf(err) {
	case atomicfile.Unreadable:
		return nil, err
	case atomicfile.Damaged:
		firstLost = true
		report(path)
	case atomicfile.Good:
		if uses = data; hasSum(data) {
			uses, sameAsFirst = atomicfile.XXHash.Strip(data), copyPath(f.dir, data)
		}
	}
	copies, err := copyPaths(f.dir)
	if err != nil {
		return nil, err
	}
	for _, path := range copies {
		if path == sameAsFirst {
			continue
		} else if data, err := atomicfile.Read(path, hasSum); err == nil {
			uses, firstLost = append(uses, atomicfile.XXHash.Strip(data)...), false
		} else if atomicfile.StateOf(err) == atomicfile.Unreadable {
			return nil, err
		} else {
			copyLost = true
			report(path)
		}
	}
	if firstLost || copyLost {
		f.doubtAllBuckets()
	}
	return uses, nil
}

// doubtAllBuckets marks every bucket as damaged, since any may lack some uses that are lost.
func (f *folder) doubtAllBuckets() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for number := range int64(keyBuckets) {
		bucket := file{key: key{kind: keyBucket, number: number}}
		if _, marked := f.damaged[bucket.key]; !marked {
			_ = os.WriteFile(f.path(bucket)+damagedSuffix, nil, 0o600) // for later starts
			f.noteDamaged(bucket)
		}
	}
}

// copyPath returns the path for the copy of some uses, which end in their sum.
func copyPath(dir string, data []byte) string {
	return filepath.Join(dir, fmt.Sprintf("%s%x", pendingCopy, data[len(data)-8:]))
}

func copyPaths(dir string) (paths []string, err error) {
	names, err := atomicfile.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, pendingCopy) && !strings.HasSuffix(name, atomicfile.Suffix) {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths, err
}

func hasSum(data []byte) bool { return atomicfile.XXHash.Ends(data) }

func bucketOf(u usage.KeyUse) key { return key{kind: keyBucket, number: int64(u[0] % keyBuckets)} }

func splitUses(packed []byte) []usage.KeyUse {
	uses := make([]usage.KeyUse, len(packed)/usage.KeyUseSize)
	for i := range uses {
		uses[i] = usage.KeyUse(packed[i*usage.KeyUseSize:])
	}
	return uses
}

// now is by the later of two clocks, so that one which is behind makes no use seem older than it is.
func (a *Archive) now() time.Time {
	return time.Unix(0, max(a.Clock.Now().Wall, a.Settled().UnixNano()))
}

func (a *Archive) today() usage.Day { return usage.HourOf(a.now().UnixNano()).Day() }

// notAfter gives today's date to the uses that a gate's wrong clock has put beyond tomorrow. The later day wins a merge, so they would stay.
func notAfter(today usage.Day, packed []byte) []byte {
	for i, use := range splitUses(packed) {
		if use.Day() > today+1 {
			use = use.On(today)
			copy(packed[i*usage.KeyUseSize:], use[:])
		}
	}
	return packed
}

// add takes uses from a gate, if there is room.
func (u *lastUses) add(packed []byte) bool {
	uses := splitUses(packed)
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(uses) > 0 && u.size >= maxPendingUses {
		return false
	}
	u.hold(uses)
	return true
}

// hold has some uses wait for their buckets' turns. The caller holds mu.
func (u *lastUses) hold(uses []usage.KeyUse) {
	for _, use := range uses {
		b := bucketOf(use).number
		u.pending[b], u.fresh[b] = append(u.pending[b], use), true
	}
	u.size += len(uses)
}

func (u *lastUses) waiting() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.size
}

// saveNext merges the pending uses of the next bucket that has any into its file, and returns the size of that.
// It passes over some buckets, whose uses go on waiting.
func (u *lastUses) saveNext(passOver ...int64) (size int, err error) {
	defer u.removeMergedCopies()
	var uses []usage.KeyUse
	u.mu.Lock()
	u.saved = slices.DeleteFunc(u.saved, func(s savedUses) bool { return time.Since(s.at) > savedUsesKept })
	for i := 0; i < keyBuckets && len(uses) == 0; i++ {
		if !slices.Contains(passOver, int64(u.next)) {
			uses = slices.Clone(u.pending[u.next])
		}
		u.next = (u.next + 1) % keyBuckets
	}
	u.mu.Unlock()
	if len(uses) == 0 {
		return 0, nil
	}
	bucket := bucketOf(uses[0])
	slices.SortFunc(uses, func(a, b usage.KeyUse) int { return bytes.Compare(a[:], b[:]) })
	if size, err = u.merge(bucket, uses); err == nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.saved = append(u.saved, savedUses{uses, time.Now()})
		u.merged[bucket.number] += len(uses)
		u.pending[bucket.number], u.size = slices.Clone(u.pending[bucket.number][len(uses):]), u.size-len(uses)
	}
	return size, err
}

// merge adds sorted uses to a bucket's file, and returns the size of that.
func (u *lastUses) merge(bucket key, more []usage.KeyUse) (size int, err error) {
	u.merging.Lock()
	defer u.merging.Unlock()
	_, data, err := u.folder.read(bucket)
	if err != nil {
		return 0, err
	}
	have := splitUses(data)
	merged := make([]byte, 0, (len(have)+len(more))*usage.KeyUseSize)
	var last usage.KeyUse
	for len(have)+len(more) > 0 {
		from := &have
		if len(have) == 0 || len(more) > 0 && bytes.Compare(more[0][:], have[0][:]) < 0 {
			from = &more
		}
		use := (*from)[0]
		*from = (*from)[1:]
		if len(merged) > 0 && use.Key() == last.Key() {
			merged = merged[:len(merged)-usage.KeyUseSize] // this one is no earlier
		}
		merged, last = append(merged, use[:]...), use
	}
	merged = merged[:min(len(merged), maxBucketKeys*usage.KeyUseSize)]
	return len(merged), u.folder.put(newFile(bucket, 0, merged), merged)
}

// savePending leaves the uses that are waiting for the next start. To read them twice does no harm.
// It returns all that only this keeper may have, which includes those that it has just saved.
func (u *lastUses) savePending() (packed []byte, err error) {
	err = u.left.take()
	u.mu.Lock()
	defer u.mu.Unlock()
	pack := func(uses []usage.KeyUse) {
		for _, use := range uses {
			packed = append(packed, use[:]...)
		}
	}
	for i := range keyBuckets { // in their turns, which the next start goes on with
		pack(u.pending[(u.next+i)%keyBuckets])
	}
	dir := u.folder.dir
	path := filepath.Join(dir, pendingFile)
	removeCopies := func() {
		copies, _ := copyPaths(dir) // any that stay are only read again
		for _, old := range copies {
			_ = os.Remove(old)
		}
	}
	if err != nil {
		u.markUnsaved()
	} else if u.size == 0 {
		removeCopies()
		_ = os.Remove(path)
	} else {
		if first, err := atomicfile.Read(path, hasSum); err == nil {
			_ = os.Remove(copyPath(dir, first)) // to make room; any other may be the only good one, and stays until there is another
		}
		data := atomicfile.XXHash.Append(packed)
		if err = atomicfile.WriteSynced(path, data); err == nil {
			removeCopies() // so that an old copy does not stand in for a newer file
			err = atomicfile.WriteSynced(copyPath(dir, data), data)
		} else {
			u.markUnsaved()
		}
	}
	for _, s := range u.saved {
		pack(s.uses)
	}
	return packed, err
}

// markUnsaved tells the next start which buckets lack uses that a stop could not write. The marks are
// empty files, which a full disk still takes. The caller holds mu.
func (u *lastUses) markUnsaved() {
	for number, uses := range u.pending {
		if len(uses) > 0 && u.fresh[number] {
			_ = atomicfile.WriteSynced(u.folder.path(file{key: bucketOf(uses[0])})+damagedSuffix, nil) // the caller reports the first failure
		}
	}
}
