package lease

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// The last version before the election is 100, and the last entry that was fed is 105. The lost past may have fed that leader's next entries.
func TestAFeedThatEndsInTheGapBeforeARecoveryHasALostPast(t *testing.T) {
	elected := Past(nil).With(&nodev1.Chapter{Id: 1}).With(&nodev1.Chapter{Id: 3, After: 105}).With(&nodev1.Chapter{Id: 5, After: 1000})
	recovered := elected.With(&nodev1.Chapter{
		Id: 7, After: 1010, Lost: &nodev1.VersionRange{After: 100, Before: 5000}, Gaps: []*nodev1.VersionRange{{After: 100, Before: 1000}},
	})
	for index, lost := range map[uint64]bool{0: false, 100: false, 101: false, 105: false, 106: true, 999: true, 1000: false, 1010: false, 1011: true, 5000: false} {
		if recovered.Skipped(index) != lost {
			t.Errorf("a feed that has come to %d has a lost past: %v", index, !lost)
		}
		if elected.Skipped(index) {
			t.Errorf("a feed that has come to %d has a lost past, though there was no recovery", index)
		}
		if forgetful := recovered[3:]; index <= 1010 && forgetful.Skipped(index) {
			t.Errorf("a feed that has come to %d has a lost past, though its chapter is forgotten", index)
		}
	}
}
