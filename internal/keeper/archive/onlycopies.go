package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

// A gate that has a receipt for some uses may stop, and never report them again. Other keepers have them only in memory.
// So they are written to a file before the receipt, which is their only copy on a disk until their buckets have had their turns.

// onlyCopyPrefix and then the sum of its uses is the name of such a file.
const onlyCopyPrefix = "uses-taken."

type onlyCopy struct {
	path string
	// needs has, for each bucket, how many uses must have been merged since the start before the file may go.
	needs [keyBuckets]int
}

// saveOnlyCopy writes some uses that are held already.
func (u *lastUses) saveOnlyCopy(packed []byte) error {
	data := atomicfile.XXHash.Append(slices.Clone(packed))
	path := filepath.Join(u.folder.dir, fmt.Sprintf("%s%x", onlyCopyPrefix, data[len(packed):]))
	u.writing.Lock()
	defer u.writing.Unlock()
	if err := atomicfile.WriteSynced(path, data); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.noteOnlyCopy(path)
	return nil
}

// noteOnlyCopy keeps a file until all that is now held has been merged. The caller holds mu.
func (u *lastUses) noteOnlyCopy(path string) {
	c := onlyCopy{path: path}
	for number, uses := range u.pending {
		c.needs[number] = u.merged[number] + len(uses)
	}
	u.onlyCopies = append(u.onlyCopies, c)
}

// removeMergedCopies deletes the files whose uses are all in their buckets.
func (u *lastUses) removeMergedCopies() {
	u.writing.Lock()
	defer u.writing.Unlock()
	u.mu.Lock()
	var merged []string
	u.onlyCopies = slices.DeleteFunc(u.onlyCopies, func(c onlyCopy) bool {
		for number, need := range c.needs {
			if u.merged[number] < need {
				return false
			}
		}
		merged = append(merged, c.path)
		return true
	})
	u.mu.Unlock()
	for _, path := range merged {
		_ = os.Remove(path) // one that stays is only read again
	}
}

// readOnlyCopies returns the uses of the files that earlier starts left, and the files.
func readOnlyCopies(f *folder) (uses []byte, paths []string, err error) {
	names, err := atomicfile.List(f.dir)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, onlyCopyPrefix) || strings.HasSuffix(name, atomicfile.Suffix) {
			continue
		}
		path := filepath.Join(f.dir, name)
		switch data, err := atomicfile.Read(path, hasSum); atomicfile.StateOf(err) {
		case atomicfile.Unreadable:
			return nil, nil, err
		case atomicfile.Damaged:
			f.log.Error("a file of last uses is damaged", "file", path)
			f.doubtAllBuckets()
		case atomicfile.Good:
			uses = append(uses, atomicfile.XXHash.Strip(data)...)
		}
		paths = append(paths, path)
	}
	return uses, paths, nil
}
