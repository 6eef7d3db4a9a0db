package limiter

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
)

func TestADamagedFileOfSubjectsIsNotUsed(t *testing.T) {
	folder := t.TempDir()
	b, path := newBench(t, config.Gate{Data: folder}), filepath.Join(folder, subjectFileName)
	b.must(b.quota.writeSubjects())
	var stopped uint64
	b.must(readParcels(path, func(p *nodev1.SubjectParcel) error { stopped = p.Stopped; return nil }))
	if stopped != b.quota.table.Incarnation() {
		t.Fatalf("the file says that gate %d stopped", stopped)
	}
	whole, err := os.ReadFile(path)
	b.must(err)
	const header = 10 // of gzip, which says nothing that matters
	for i := header; i < len(whole); i += 1 + (len(whole)-i)/8 {
		flipped := slices.Clone(whole)
		flipped[i] ^= 2
		for _, damaged := range [][]byte{whole[:i], flipped} {
			b.must(os.WriteFile(path, damaged, 0o600))
			if readParcels(path, func(*nodev1.SubjectParcel) error { return nil }) == nil {
				t.Errorf("damage at byte %d of %d goes unnoticed", i, len(damaged))
			}
		}
	}
}
