package broker_test

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A history plays differently once the code changes, and may then miss its bug. So the tests of this file may pass.

func TestTheLogWritesOffNoSeatWithoutAFault(t *testing.T) {
	if knownbug.MayShow(t, "unexcused-write-off", `the log wrote off \d+ units .* where the faults excuse`) {
		return
	}
	playMoves(t, 1330233, func(string) {}, true)
}

// The gates of this history died while its tenant had no shadow, or in an earlier window.
func TestAnEnforcedShadowLendsIfNoGateDiedInItsWindow(t *testing.T) {
	if knownbug.MayShow(t, "enforced-lends-nothing", "is lent nothing, though no gate died") {
		return
	}
	playHistory(t, 8805221, func(string) {})
}

func TestALossAmidQuickEditsTakesNoMoreThanWasLost(t *testing.T) {
	if knownbug.MayShow(t, "lowered-after-a-death", `limit_reached, with \d+ of \d+ units spent and [1-9]\d* lost`) {
		return
	}
	playHistory(t, 1202196, func(string) {})
}

func TestAnUnspentWindowIsNotReachedAfterASmallerLoss(t *testing.T) {
	playMoves(t, 8900738, func(string) {}, true)
}

func TestHistoriesThatFailed(t *testing.T) {
	for _, seed := range []uint64{1200125, 1201500, 1221199, 1251213, 7750161} {
		playHistory(t, seed, func(string) {})
	}
	playMoves(t, 1321335, func(string) {}, true)
}
