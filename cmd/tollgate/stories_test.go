package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// runStory runs a script of testdata/stories, and then some more lines. So tests that differ only in their ends share the rest.
func runStory(t *testing.T, name, ending string) {
	story, err := os.ReadFile(filepath.Join("testdata", "stories", name+".txtar"))
	if err != nil {
		t.Fatal(err)
	}
	script := filepath.Join(t.TempDir(), name+".txtar")
	if err := os.WriteFile(script, bytes.Replace(story, []byte("# The ending goes here."), []byte(ending), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	runScripts(t, []string{script}, host.WatchStalls(t.Context()))
}

func TestARestoreAndAReplayLeaveCredentialsAsTheyWere(t *testing.T) {
	t.Parallel()
	t.Run("an ended session", func(t *testing.T) {
		t.Parallel()
		if knownbug.Shows(t, "LE2", "no match for .status 401. found") {
			return
		}
		runStory(t, "replay", "await 'status (200|401)' sh with-session.sh $ENDED\nstdout 'status 401'")
	})
	t.Run("a key whose expiry an import lifted", func(t *testing.T) {
		t.Parallel()
		if knownbug.Shows(t, "TO2", `the gate says "deny key_expired"`) {
			return
		}
		runStory(t, "replay", "check -await-lease lifted GET / allow")
	})
	t.Run("a key whose false revocation was voided", func(t *testing.T) {
		t.Parallel()
		if knownbug.Shows(t, "LE10", `the-real-key GET /again allow\n.*deny key_revoked`) {
			return
		}
		runStory(t, "replay", "check -await-lease the-real-key GET /again allow")
	})
}

func TestRotatingAKeyThatExpiresGivesOneThatExpires(t *testing.T) {
	t.Parallel()
	runStory(t, "rotate", "exec tollgate key show $NEW --json\nstdout expiresAt")
}
