package diskcopy

import (
	"slices"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Every gate has the same feed, so their journals grow in step.
func TestGatesWithOneFeedWriteCheckpointsAtDifferentTimes(t *testing.T) {
	const (
		gates      = 40
		checkpoint = 1200 << 20
		seconds    = 360 // in which the journal reaches its bound
		perSecond  = checkpoint / journalShare / seconds
	)
	loaded := func(age int) *journal {
		return newJournal(&Contents{Start: new(nodev1.SnapshotStart), onDisk: &sizes{checkpoint: checkpoint, journal: age * perSecond}})
	}
	for name, begin := range map[string]func() *journal{
		"after a checkpoint": func() *journal {
			j := newJournal(&Contents{Start: new(nodev1.SnapshotStart)})
			j.checkpointed(checkpoint, 120_000, 0)
			return j
		},
		"after a restart":                     func() *journal { return loaded(0) },
		"after a restart with a long journal": func() *journal { return loaded(seconds * 3 / 4) },
	} {
		var beginning [seconds + 2]int
		for range gates {
			j, second := begin(), 0
			for ; !j.sizes.long(); second++ {
				j.sizes.add(perSecond, 0)
			}
			if j.sizes.journal > checkpoint/journalShare+perSecond {
				t.Fatalf("%s, a journal grew to %d bytes, which would slow a restart", name, j.sizes.journal)
			}
			beginning[second]++
		}
		if most := slices.Max(beginning[:]); most > gates/4 {
			t.Errorf("%s, %d gates of %d began a checkpoint in the same second", name, most, gates)
		}
	}
}

func TestOutlinesOfMoreTenantsAreFetchedLessOften(t *testing.T) {
	j := newJournal(&Contents{Start: new(nodev1.SnapshotStart)})
	j.checkpointed(1200<<20, 1_000_000, 0)
	if j.sizes.add(4*leastJournal, 0); j.sizes.long() {
		t.Error("with eight times the tenants, a checkpoint is due after four times the journal")
	}
}
