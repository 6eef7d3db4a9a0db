package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tollgate/tollgate/lab/host"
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
		runStory(t, "replay", "await 'status (200|401)' sh with-session.sh $ENDED\nstdout 'status 401'")
	})
	t.Run("a key whose expiry an import lifted", func(t *testing.T) {
		t.Parallel()
		runStory(t, "replay", "check -await-lease lifted GET / allow")
	})
	t.Run("a key whose false revocation was voided", func(t *testing.T) {
		t.Parallel()
		runStory(t, "replay", "check -await-lease the-real-key GET /again allow")
	})
}

func TestRotatingAKeyThatExpiresGivesOneThatExpires(t *testing.T) {
	t.Parallel()
	runStory(t, "rotate", "exec tollgate key show $NEW --json\nstdout expiresAt")
}

// A tenant puts a key with its true hash, and revokes it. An admin puts it for another with a made-up hash, and then imports it.
func TestAFalseProofRevivesNoKeyForAnotherTenant(t *testing.T) {
	t.Parallel()
	runStory(t, "replay", `exec sh apply.sh $LIAR honest.json
exec sh apply.sh $TOLLGATE_TOKEN forged.json
exec tollgate tenant put acme
check -await-lease an-honest-key GET / deny key_revoked
exec tollgate key import honest.txt --tenant acme --allow-weak-keys
exec tollgate tenant put acme
check -await-lease an-honest-key GET / deny key_revoked`)
}
