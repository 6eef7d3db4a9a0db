package archive

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/usage"
)

// What a start takes from that file goes into a bucket, which every keeper copies.
func TestNoFlippedBitOfTheUsesThatWaitedAtAStopIsBelieved(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	use, path := usage.NewKeyUse(policy.KeyID{1}, usage.Day(dayOf(now))), filepath.Join(dir, pendingFile)
	keys := openAt(t, dir, now).keys
	keys.add(use[:])
	_, err := keys.savePending()
	check(t, err)
	saved, err := os.ReadFile(path)
	check(t, err)
	for bit := range 8 * len(saved) {
		damaged := slices.Clone(saved)
		damaged[bit/8] ^= 1 << (bit % 8)
		check(t, os.WriteFile(path, damaged, 0o600))
		for _, got := range slices.Concat(openAt(t, dir, now).keys.pending[:]...) {
			if got != use {
				t.Errorf("with bit %d flipped, the next start believed that key %x was used on day %d", bit, got.Key(), got.Day())
			}
		}
	}
}

// stopWithUses leaves a folder as a clean stop does, and returns the uses that waited and the file that holds them.
func stopWithUses(t *testing.T, dir string) (uses []usage.KeyUse, saved []byte) {
	t.Helper()
	keys := openAt(t, dir, time.Now()).keys
	for id := range byte(3) {
		use := usage.NewKeyUse(policy.KeyID{id + 1}, 100)
		uses = append(uses, use)
		keys.add(use[:])
	}
	_, err := keys.savePending()
	check(t, err)
	saved, err = os.ReadFile(filepath.Join(dir, pendingFile))
	check(t, err)
	return uses, saved
}

func waiting(a *Archive) []usage.KeyUse { return slices.Compact(slices.Concat(a.keys.pending[:]...)) }

func TestOneDamagedFileLosesNoUseThatWaitedAtAStop(t *testing.T) {
	dir := t.TempDir()
	uses, saved := stopWithUses(t, dir)
	path := filepath.Join(dir, pendingFile)
	start := func(damage string, at int) {
		if a := openAt(t, dir, time.Now()); !slices.Equal(waiting(a), uses) || len(a.folder.unmended()) > 0 {
			t.Errorf("with the file %s at byte %d, a start has %v, and %d damaged buckets", damage, at, waiting(a), len(a.folder.unmended()))
		}
	}
	for i := range saved {
		check(t, os.WriteFile(path, saved[:i], 0o600))
		start("cut", i)
		changed := slices.Clone(saved)
		changed[i]++
		check(t, os.WriteFile(path, changed, 0o600))
		start("changed", i)
	}
	check(t, os.Remove(path))
	start("deleted", 0)
}

func TestIfTheUsesThatWaitedAtAStopAreLostEveryBucketCountsAsDamaged(t *testing.T) {
	dir := t.TempDir()
	_, saved := stopWithUses(t, dir)
	paths, err := filepath.Glob(filepath.Join(dir, pendingFile+"*"))
	check(t, err)
	for _, path := range paths {
		check(t, os.WriteFile(path, saved[:len(saved)-1], 0o600))
	}
	for start := range 2 { // the second finds neither file
		a := openAt(t, dir, time.Now())
		if damaged := len(a.folder.unmended()); len(waiting(a)) > 0 || damaged != keyBuckets {
			t.Fatalf("start %d has %v, and %d damaged buckets", start, waiting(a), damaged)
		}
		_, err := a.keys.savePending()
		check(t, err)
	}

	a := openAt(t, dir, time.Now())
	copied := usage.NewKeyUse(policy.KeyID{1}, 100)
	_, err = a.keys.merge(bucketOf(copied), []usage.KeyUse{copied})
	check(t, err)
	a.folder.mendBuckets(a.Losses())
	if damaged := len(openAt(t, dir, time.Now()).folder.unmended()); damaged != keyBuckets-1 {
		t.Errorf("%d buckets are damaged after one was copied", damaged)
	}
}

// An older build writes the bare uses, and reads as many whole ones as the file has.
func TestTheUsesThatWaitedAtAStopPassToAnOlderBuildAndBack(t *testing.T) {
	dir := t.TempDir()
	uses, saved := stopWithUses(t, dir)
	if read := splitUses(saved); len(read) != len(uses) || slices.ContainsFunc(uses, func(u usage.KeyUse) bool { return !slices.Contains(read, u) }) {
		t.Errorf("an older build reads %v", read)
	}
	later := usage.NewKeyUse(policy.KeyID{9}, 101)
	check(t, os.WriteFile(filepath.Join(dir, pendingFile), later[:], 0o600))
	for _, want := range [][]usage.KeyUse{append(uses, later), {later}} { // beside the copy that it left alone, and with none
		if a := openAt(t, dir, time.Now()); !slices.Equal(waiting(a), want) || len(a.folder.unmended()) > 0 {
			t.Errorf("from an older build's file, a start has %v, and %d damaged buckets", waiting(a), len(a.folder.unmended()))
		}
		check(t, os.RemoveAll(copyPath(dir, saved)))
	}
}

func TestAStopThatCannotWriteKeepsTheOnlyGoodFileOfTheUsesThatWaited(t *testing.T) {
	for i := range 2 {
		dir := t.TempDir()
		uses, saved := stopWithUses(t, dir)
		paths := []string{filepath.Join(dir, pendingFile), copyPath(dir, saved)}
		ruined := paths[i]
		check(t, os.WriteFile(ruined, saved[:len(saved)-1], 0o600))
		keys := openAt(t, dir, time.Now()).keys
		for _, path := range paths { // as a full disk does, these fail the writes
			check(t, os.Mkdir(path+atomicfile.Suffix, 0o700))
		}
		if _, err := keys.savePending(); err == nil {
			t.Fatal("the stop wrote its files")
		}
		if a := openAt(t, dir, time.Now()); !slices.Equal(waiting(a), uses) || len(a.folder.unmended()) > 0 {
			t.Errorf("with %s ruined, a start has %v, and %d damaged buckets", ruined, waiting(a), len(a.folder.unmended()))
		}
	}
}

// A keeper with no peer to take them has nowhere else to put the uses that wait.
func TestAStopWithAFullDiskMarksTheBucketsWhoseUsesItLoses(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	earlier, _ := stopWithUses(t, dir)
	use := usage.NewKeyUse(policy.KeyID{9}, usage.Day(dayOf(now)))
	keys := openAt(t, dir, now).keys
	keys.add(use[:])
	check(t, os.Mkdir(filepath.Join(dir, pendingFile+atomicfile.Suffix), 0o700)) // as a full disk does, this fails the write
	_, err := keys.savePending()
	a := openAt(t, dir, now)
	if damaged := a.folder.unmended(); len(damaged) != 1 || damaged[0].key != bucketOf(use) || !slices.Equal(waiting(a), earlier) {
		t.Errorf("the next start has %v, and takes %v for damaged; the stop said %v", waiting(a), damaged, err)
	}
}

func TestTheUsesThatWaitedOutlastACopyOfAnotherKeepersFolder(t *testing.T) {
	dir, other, now := t.TempDir(), t.TempDir(), time.Now()
	use := usage.NewKeyUse(policy.KeyID{0xfe, 0xdc}, usage.Day(dayOf(now)))
	keys := openAt(t, dir, now).keys
	keys.add(use[:])
	_, err := keys.savePending()
	check(t, err)
	others, _ := stopWithUses(t, other)
	entries, err := os.ReadDir(other)
	check(t, err)
	for _, e := range entries {
		data, err := os.ReadFile(filepath.Join(other, e.Name()))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(dir, e.Name()), data, 0o600))
	}
	for start := range 2 {
		a := openAt(t, dir, now)
		if !slices.Equal(waiting(a), append(others, use)) || len(a.folder.unmended()) > 0 {
			t.Errorf("start %d has %v, and %d damaged buckets", start, waiting(a), len(a.folder.unmended()))
		}
		_, err = a.keys.savePending()
		check(t, err)
	}
	if left, _ := filepath.Glob(filepath.Join(dir, pendingFile+"*")); len(left) != 2 {
		t.Errorf("a stop has left %v", left)
	}
}
