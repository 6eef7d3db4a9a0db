package archive

import (
	"maps"
	"os"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

// A file that the disk fails to read is set aside like a damaged one, so that another keeper's copy can stand in for it.
// But there may be no other copy, so it stays a suspect until it has been read.

// rereadSuspects takes back the files that were set aside, and that now prove to be intact.
func (a *Archive) rereadSuspects() {
	d := a.folder
	d.mu.Lock()
	suspects := maps.Clone(d.suspects)
	d.mu.Unlock()
	for f := range suspects {
		data, err := atomicfile.Read(d.path(f)+damagedSuffix, f.holds)
		if atomicfile.StateOf(err) == atomicfile.Unreadable || err == nil && a.takeBack(f, data) != nil {
			continue
		}
		d.mu.Lock()
		delete(d.suspects, f)
		d.mu.Unlock()
	}
}

func (a *Archive) takeBack(f file, data []byte) (err error) {
	if f.kind == keyBucket { // its mark may stand for other losses too, and is left to mendBuckets
		_, err = a.keys.merge(f.key, splitUses(data))
	} else if err = a.folder.put(f, data); err == nil {
		_ = os.Remove(a.folder.path(f) + damagedSuffix) // if it stays, it is only read again
	}
	return err
}
