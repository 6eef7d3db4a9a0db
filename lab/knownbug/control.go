package knownbug

import "testing"

// WithControl plays a story twice: as the subtest "control" without the trigger of its bug, and as "triggered" with it.
// The control shows that the story fails for no other reason. Only the second is marked, so the story begins with
//
//	if triggered && knownbug.Shows(t, "P2", "the version went back") {
//		return
//	}
func WithControl(t *testing.T, story func(t *testing.T, triggered bool)) {
	t.Run("control", func(t *testing.T) { story(t, false) })
	t.Run("triggered", func(t *testing.T) { story(t, true) })
}
