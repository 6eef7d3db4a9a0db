package store

import "testing"

// This is TestFormat9IsAppliedAsItWasReleased for format 10. The digests are those of commit 526698ad. Never change them, or the history.
func TestFormat10IsAppliedAsItWasReleased(t *testing.T) {
	t.Parallel()
	wantDigests(t, 10, digests{results: "f49d00ceb94740d1", rows: "fadd6a737fdcb0f2", feed: "dfe04448bba4157f"})
}
