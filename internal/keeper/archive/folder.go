package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/usage"
)

// How long a period is kept after it has ended.
const keepHours, keepDays = 48 * time.Hour, 400 * 24 * time.Hour

// A kind is what a file holds.
type kind string

const (
	hourSheet kind = "hour"
	daySheet  kind = "day"
	keyBucket kind = "keys"
)

// A key names a file through all its versions.
type key struct {
	kind   kind
	number int64  // the hour, the day or the bucket
	id     uint64 // of a sheet
}

func (k key) String() string { return fmt.Sprintf("%s.%d.%016x", k.kind, k.number, k.id) }

// span returns the period of a sheet.
func (k key) span() (start, end time.Time) {
	if k.kind == hourSheet {
		start = usage.Hour(k.number).Start()
		return start, start.Add(time.Hour)
	}
	start = usage.Day(k.number).Start()
	return start, start.Add(24 * time.Hour)
}

func (k key) expired(now time.Time) bool {
	_, end := k.span()
	return k.kind == hourSheet && now.Sub(end) > keepHours || k.kind == daySheet && now.Sub(end) > keepDays
}

// A file is one version of a key. All of it is in its name, so a list of names says what a folder holds.
type file struct {
	key
	version uint64 // of a sheet
	sum     uint64 // of the contents
}

func newFile(k key, version uint64, data []byte) file { return file{k, version, xxhash.Sum64(data)} }

func (f file) String() string { return fmt.Sprintf("%s.%d.%016x", f.key, f.version, f.sum) }

func parseFile(name string) (f file, ok bool) {
	k, rest, _ := strings.Cut(name, ".")
	f.kind = kind(k)
	_, err := fmt.Sscanf(rest, "%d.%x.%d.%x", &f.number, &f.id, &f.version, &f.sum)
	known := f.kind == hourSheet || f.kind == daySheet || f.kind == keyBucket && 0 <= f.number && f.number < keyBuckets && f.id == 0
	return f, err == nil && known && f.String() == name
}

// A folder holds the latest version of each file.
type folder struct {
	dir string
	log *slog.Logger

	writing sync.Mutex // held through a put, so that it can let go of mu while it waits for the disk

	mu         sync.Mutex // guards the rest
	files      map[key]entry
	generation uint64        // rises with each file that is put
	own        uint64        // the generation of the last sheet that this process wrote
	losses     uint64        // files that were found damaged
	changed    chan struct{} // closed when generation or losses rises
}

type entry struct {
	file
	generation uint64
}

func openFolder(dir string, log *slog.Logger) (*folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the folder for usage: %w", err)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("read the folder for usage: %w", err)
	}
	d := &folder{dir: dir, log: log, files: map[key]entry{}, generation: 1, changed: make(chan struct{})}
	written, latest := map[file]time.Time{}, time.Time{}
	for _, e := range entries {
		f, ok := parseFile(e.Name())
		if info, err := e.Info(); ok && err == nil {
			written[f] = info.ModTime()
			if written[f].After(latest) {
				latest = written[f]
			}
		} else if strings.HasSuffix(e.Name(), atomicfile.Suffix) {
			_ = os.Remove(filepath.Join(dir, e.Name()))
		}
	}
	// Earlier builds did not sync copies, so a loss of power may have damaged the last few. The rest are checked when they are read.
	const unsyncedFor = time.Minute
	for f, at := range written {
		if latest.Sub(at) < unsyncedFor && !d.isIntact(f) {
			d.remove(f)
			continue
		}
		// A crash between writing one version and removing the last leaves both.
		if other, twice := d.files[f.key]; twice && cmp.Or(cmp.Compare(f.version, other.version), at.Compare(written[other.file])) < 0 {
			d.remove(f)
			continue
		} else if twice {
			d.remove(other.file)
		}
		d.files[f.key] = entry{f, d.generation}
	}
	return d, nil
}

func (d *folder) path(f file) string { return filepath.Join(d.dir, f.String()) }

// remove ignores failure, since the next start removes what is left.
func (d *folder) remove(f file) { _ = os.Remove(d.path(f)) }

func (d *folder) isIntact(f file) bool {
	data, err := os.ReadFile(d.path(f))
	return err != nil || xxhash.Sum64(data) == f.sum // a file that cannot be read now may still be good
}

// lacks reports whether f has anything that the folder does not.
func (d *folder) lacks(f file) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	have, ok := d.files[f.key]
	return !ok || f.version > have.version || f.kind == keyBucket && f.sum != have.sum
}

// put writes a file in place of its last version, unless the folder has a later one. own is set for a sheet
// of this process. A copy is synced too, since it may replace the only version that would survive a loss of power.
func (d *folder) put(f file, data []byte, own bool) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	if !d.lacks(f) {
		return nil
	}
	if err := atomicfile.WriteSynced(d.path(f), data); err != nil {
		return err
	}
	d.mu.Lock()
	old, replaces := d.files[f.key]
	d.generation++
	d.files[f.key] = (entry{f, d.generation})
	if own {
		d.own = d.generation
	}
	d.notify()
	d.mu.Unlock()
	if replaces {
		d.remove(old.file)
	}
	return nil
}

func (d *folder) notify() {
	close(d.changed)
	d.changed = make(chan struct{})
}

// use opens the latest version of a key and calls read with it, if there is one. If read finds it damaged, it is
// set aside, and will be copied again from another keeper.
func (d *folder) use(k key, read func(file, *os.File) error) error {
	d.mu.Lock() // or the file could be replaced before it is open
	e, ok := d.files[k]
	if !ok {
		d.mu.Unlock()
		return nil
	}
	r, err := os.Open(d.path(e.file))
	d.mu.Unlock()
	if err == nil {
		defer r.Close()
		err = read(e.file, r)
	}
	if err == errDamaged || os.IsNotExist(err) {
		d.setAside(e.file)
		return fmt.Errorf("%s: %w", d.path(e.file), errDamaged)
	}
	return err
}

var errDamaged = errors.New("the file is damaged, and will be copied again from another keeper")

func (d *folder) setAside(f file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[f.key].file == f {
		d.log.Error("a file of usage is damaged; setting it aside", "file", d.path(f))
		_ = os.Rename(d.path(f), d.path(f)+".damaged")
		delete(d.files, f.key)
		d.losses++
		d.notify()
	}
}

// read returns the latest version of a key, or no data if there is none.
func (d *folder) read(k key) (f file, data []byte, err error) {
	err = d.use(k, func(found file, r *os.File) (err error) {
		if data, err = io.ReadAll(r); err == nil && xxhash.Sum64(data) != found.sum {
			return errDamaged
		}
		f = found
		return err
	})
	return f, data, err
}

// since lists the files that were put after a generation.
func (d *folder) since(after uint64) (files []file, generation uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range d.files {
		if e.generation > after {
			files = append(files, e.file)
		}
	}
	return files, d.generation
}

// A progress is where a folder stands.
type progress struct {
	generation, own, losses uint64
	changed                 <-chan struct{}
}

func (d *folder) progress() progress {
	d.mu.Lock()
	defer d.mu.Unlock()
	return progress{d.generation, d.own, d.losses, d.changed}
}

func (d *folder) removeExpired(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for k, e := range d.files {
		if k.expired(now) {
			delete(d.files, k)
			d.remove(e.file)
		}
	}
}
