package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/usage"
)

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
	return k.kind == hourSheet && now.Sub(end) > usage.KeepHours || k.kind == daySheet && now.Sub(end) > usage.KeepDays
}

// A file is one version of a key. All of it is in its name, so a list of names says what a folder holds.
type file struct {
	key
	version uint64 // of a sheet
	sum     uint64 // of the contents
}

func newFile(k key, version uint64, data []byte) file { return file{k, version, xxhash.Sum64(data)} }

// holds reports whether some data are the file's contents.
func (f file) holds(data []byte) bool { return xxhash.Sum64(data) == f.sum }

func (f file) String() string { return fmt.Sprintf("%s.%d.%016x", f.key, f.version, f.sum) }

func parseFile(name string) (f file, ok bool) {
	k, rest, _ := strings.Cut(name, ".")
	f.kind = kind(k)
	_, err := fmt.Sscanf(rest, "%d.%x.%d.%x", &f.number, &f.id, &f.version, &f.sum)
	known := f.kind == hourSheet || f.kind == daySheet || f.kind == keyBucket && 0 <= f.number && f.number < keyBuckets && f.id == 0
	return f, err == nil && known && f.String() == name
}

// The names of what a folder holds besides its files.
const (
	damagedSuffix = ".damaged"
	// copyingMark is in a folder that began empty. It is renamed to copiedMark once the folder has the history.
	copyingMark, copiedMark = "copying", "copied"
)

// A folder holds the latest version of each file.
type folder struct {
	dir    string
	log    *slog.Logger
	spares []file // further files of a bucket that were there at the start, as when copies of a folder are mixed

	writing sync.Mutex // held through a put, so that it can let go of mu while it waits for the disk

	dayRemoved time.Time // when the files of an expired day were last removed; only removeExpired uses it

	mu         sync.Mutex // guards the rest
	files      map[key]entry
	blocks     map[file]*blockSums // of the files whose sums have been checked
	damaged    map[key]file        // files that were set aside, and have yet to be made good
	suspects   map[file]bool       // files that were set aside, and have not been read since
	drafts     map[draft]time.Time // when this process came upon each
	generation uint64              // rises with each file that is put, and with each change of condition
	losses     uint64              // files that were found damaged
	changed    chan struct{}       // closed when generation or losses rises
	condition
}

// A condition is what other keepers must know of a folder, before they rely on its list.
type condition struct {
	incomplete bool // it began empty, and may lack some of the history
	unsaved    bool // it has a leftover that it cannot read, or a journal that it cannot add to its sheets
}

type entry struct {
	file
	generation uint64
}

func openFolder(dir string, log *slog.Logger) (*folder, error) {
	if err := atomicfile.MakeFolder(dir); err != nil {
		return nil, fmt.Errorf("make the folder for usage: %w", err)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("read the folder for usage: %w", err)
	}
	d := &folder{
		dir: dir, log: log, files: map[key]entry{}, blocks: map[file]*blockSums{}, damaged: map[key]file{}, drafts: map[draft]time.Time{},
		suspects: map[file]bool{}, generation: 1, changed: make(chan struct{}),
	}
	found, used := map[key][]file{}, false
	for _, e := range entries {
		name, damaged := strings.CutSuffix(e.Name(), damagedSuffix)
		f, ok := parseFile(name)
		switch dr, isDraft := parseDraft(e.Name()); {
		case isDraft:
			d.drafts[dr] = time.Now()
		case ok && damaged:
			d.noteDamaged(f)
		case ok:
			found[f.key] = append(found[f.key], f)
		case strings.HasSuffix(name, atomicfile.Suffix):
			_ = os.Remove(filepath.Join(dir, name))
		}
		used, d.incomplete = used || ok || name == copiedMark, d.incomplete || name == copyingMark
	}
	for _, versions := range found {
		d.keepLatest(versions)
	}
	if !used && !d.incomplete {
		d.incomplete = true
		if err := atomicfile.WriteSynced(filepath.Join(dir, copyingMark), nil); err != nil {
			return nil, fmt.Errorf("make the folder for usage: %w", err)
		}
	}
	return d, nil
}

// keepLatest takes up the latest intact version of a file. A crash between writing one and removing the last leaves both.
func (d *folder) keepLatest(versions []file) {
	slices.SortFunc(versions, func(a, b file) int { return cmp.Compare(b.version, a.version) })
	isKeptUnread := false
	for _, f := range versions {
		state := atomicfile.Good // an only version is checked when it is used
		if len(versions) > 1 {
			_, err := atomicfile.Read(d.path(f), f.holds)
			state = atomicfile.StateOf(err)
		}
		switch _, have := d.files[f.key]; {
		case state == atomicfile.Damaged:
			d.markDamaged(f)
		case !have:
			d.files[f.key], isKeptUnread = entry{f, d.generation}, state != atomicfile.Good
		case f.kind == keyBucket:
			d.spares = append(d.spares, f)
		case !isKeptUnread:
			d.remove(f)
		}
	}
}

func (d *folder) path(f file) string { return filepath.Join(d.dir, f.String()) }

// remove ignores failure, since the next start removes what is left.
func (d *folder) remove(f file) { _ = os.Remove(d.path(f)) }

// setComplete records that the folder has the history.
func (d *folder) setComplete() {
	if d.progress().incomplete {
		_ = os.Rename(filepath.Join(d.dir, copyingMark), filepath.Join(d.dir, copiedMark)) // if it stays, the next start only waits longer
		d.changeCondition(func(c *condition) { c.incomplete = false })
	}
}

func (d *folder) changeCondition(change func(*condition)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.condition
	if change(&d.condition); d.condition != before {
		d.generation++
		d.notify()
	}
}

// lacks reports whether f has anything that the folder does not.
func (d *folder) lacks(f file) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	have, ok := d.files[f.key]
	return !ok || f.version > have.version || f.kind == keyBucket && f.sum != have.sum
}

// put writes a file in place of its last version, unless the folder has a later one.
// A copy is synced too, since it may replace the only version that would survive a loss of power.
func (d *folder) put(f file, data []byte) error {
	d.writing.Lock()
	defer d.writing.Unlock()
	if !d.lacks(f) {
		return nil
	}
	if err := atomicfile.WriteSynced(d.path(f), data); err != nil {
		return err
	}
	d.install(f, sumBlocks(data))
	return nil
}

// install takes up a file that has just got its name. The caller holds writing. sums may be nil.
func (d *folder) install(f file, sums *blockSums) {
	d.mu.Lock()
	old, replaces := d.files[f.key]
	delete(d.blocks, old.file)
	d.generation++
	d.files[f.key], d.blocks[f] = entry{f, d.generation}, sums
	d.notify()
	d.mu.Unlock()
	if replaces {
		d.remove(old.file)
	}
}

func (d *folder) notify() {
	close(d.changed)
	d.changed = make(chan struct{})
}

// open opens the latest version of a key and calls read with it, if there is one. If read finds it damaged, it is
// set aside, and will be copied again from another keeper.
func (d *folder) open(k key, read func(file, *os.File, *blockSums) error) error {
	d.mu.Lock() // or the file could be replaced before it is open
	e, ok := d.files[k]
	if !ok {
		d.mu.Unlock()
		return nil
	}
	r, err := os.Open(d.path(e.file))
	sums := d.blocks[e.file]
	d.mu.Unlock()
	if err == nil {
		defer r.Close()
		err = read(e.file, r, sums)
	}
	if err == errDamaged || os.IsNotExist(err) || errors.Is(err, syscall.EIO) {
		d.setAside(e.file)
		return fmt.Errorf("%s: %w", e.file, errDamaged)
	}
	return err
}

// use is open for a reader of a few parts of the file. Each part is checked as it is read.
func (d *folder) use(k key, read func(file, checkedFile) error) error {
	return d.open(k, func(f file, r *os.File, sums *blockSums) error {
		if sums == nil {
			data, err := readWhole(f, r)
			if err != nil {
				return err
			}
			sums = sumBlocks(data)
			d.mu.Lock()
			if d.files[k].file == f {
				d.blocks[f] = sums
			}
			d.mu.Unlock()
		}
		return read(f, checkedFile{r, sums})
	})
}

// read returns the latest version of a key, or no data if there is none.
func (d *folder) read(k key) (f file, data []byte, err error) {
	err = d.open(k, func(found file, r *os.File, _ *blockSums) (err error) {
		f = found
		data, err = readWhole(f, r)
		return err
	})
	return f, data, err
}

func readWhole(f file, r *os.File) ([]byte, error) {
	data, err := io.ReadAll(r)
	if err == nil && !f.holds(data) {
		return nil, errDamaged
	}
	return data, err
}

var errDamaged = errors.New("the file is damaged, and will be copied again from another keeper")

func (d *folder) setAside(f file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[f.key].file == f {
		d.markDamaged(f)
		delete(d.files, f.key)
		delete(d.blocks, f)
		d.losses++
		d.notify()
	}
}

// markDamaged leaves a file's name on the disk, so that a later start too knows what is missing.
func (d *folder) markDamaged(f file) {
	d.log.Error("a file of usage is damaged; setting it aside", "file", d.path(f))
	if os.Rename(d.path(f), d.path(f)+damagedSuffix) != nil {
		_ = os.WriteFile(d.path(f)+damagedSuffix, nil, 0o600)
	}
	d.noteDamaged(f)
}

func (d *folder) noteDamaged(f file) {
	d.suspects[f] = true
	if other, twice := d.damaged[f.key]; twice && f.kind == keyBucket && other != f {
		_ = os.Remove(d.path(other) + damagedSuffix) // one is enough, and mendBuckets knows only of one
	} else if twice && other.version > f.version {
		return
	}
	d.damaged[f.key] = f
}

// unmended returns the files that were set aside, and that have not come back.
func (d *folder) unmended() (files []file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for k, f := range d.damaged {
		if have, ok := d.files[k]; k.kind == keyBucket || !ok || have.version < f.version {
			files = append(files, f)
		}
	}
	return files
}

// mendBuckets is told that every other keeper's files have been merged since so many losses.
// A bucket has no version, so only that shows that a damaged one is whole again.
func (d *folder) mendBuckets(losses uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for k, f := range d.damaged {
		if _, have := d.files[k]; have && k.kind == keyBucket && losses == d.losses {
			delete(d.damaged, k)
			_ = os.Remove(d.path(f) + damagedSuffix)
		}
	}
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
	generation, losses uint64
	changed            <-chan struct{}
	condition
}

func (d *folder) progress() progress {
	d.mu.Lock()
	defer d.mu.Unlock()
	return progress{d.generation, d.losses, d.changed, d.condition}
}

// removeExpired removes one day's files in an hour at most. That is far faster than days expire, and leaves
// time to put back a clock that was wrongly confirmed as a year ahead.
func (d *folder) removeExpired(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	days := map[int64]bool{}
	for k := range d.files {
		if k.kind == daySheet && k.expired(now) {
			days[k.number] = true
		}
	}
	removesDay, oldest := len(days) > 0 && time.Since(d.dayRemoved) > time.Hour, int64(0)
	if removesDay {
		d.dayRemoved, oldest = time.Now(), slices.Min(slices.Collect(maps.Keys(days)))
		if len(days) > 2 {
			d.log.Warn("many days of usage have expired at once, and one is deleted each hour; if the log's time is wrong, put it back", "days", len(days))
		}
	}
	for k, e := range d.files {
		if k.expired(now) && (k.kind == hourSheet || removesDay && k.number == oldest) {
			delete(d.files, k)
			delete(d.blocks, e.file)
			d.remove(e.file)
		}
	}
}
