package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/lab/host"
)

// runStory runs a script of testdata/stories, and then some more lines. So tests that differ only in their ends share the rest.
func runStory(t *testing.T, name, ending string) {
	runEditedStory(t, name, strings.NewReplacer("# The ending goes here.", ending))
}

func runEditedStory(t *testing.T, name string, edits *strings.Replacer) {
	story, err := os.ReadFile(filepath.Join("testdata", "stories", name+".txtar"))
	if err != nil {
		t.Fatal(err)
	}
	script := filepath.Join(t.TempDir(), name+".txtar")
	if err := os.WriteFile(script, []byte(edits.Replace(string(story))), 0o600); err != nil {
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

// The story voids one revocation rightly and one wrongly, and a restore and a replay follow.
func TestKeyShowAndExplainSayWhatGatesDoWithAVoidedRevocation(t *testing.T) {
	t.Parallel()
	runStory(t, "replay", `exec tollgate key import owned.txt --tenant acme --allow-weak-keys
exec tollgate tenant put acme
check -await-lease an-owned-key GET / deny key_revoked
exec tollgate key show --raw an-owned-key
stdout ' revoked '
exec tollgate explain --raw an-owned-key GET /
stdout '^deny .401 key_revoked'

check -await-lease the-real-key GET / allow
exec tollgate key show --raw the-real-key
stdout ' active '
exec tollgate explain --raw the-real-key GET /
stdout '^allow'
! stdout revoked

# An id does not tell.
exec tollgate key show `+apikey.ID("an-owned-key")+`
stdout ' maybe-revoked '
exec tollgate explain `+apikey.ID("an-owned-key")+` GET /
stdout 'may refuse the key as revoked'
exec tollgate key show `+apikey.ID("plain")+`
stdout ' active '`)
}

func TestARotationThatIsRunAgainDoesNotPassOnTheGracePeriod(t *testing.T) {
	t.Parallel()
	runStory(t, "rotate", `exec tollgate key show $NEW --json
keep END stdout '("expiresAt":"[^"]+")'
exec tollgate key rotate $OLD --grace now --json
stdout $END
exec tollgate key rotate $OLD --json
stdout $END
exec tollgate key rotate $OLD --json
stdout $END

exec tollgate key create acme
keep OLD stdout '(tg_\w+)'
exec tollgate key rotate $OLD --grace now
exec tollgate key rotate $OLD --grace now --json
stdout '"expiresAt":"never"'

# An expiry that is given afterwards is the key's own.
exec tollgate key expire $OLD 2099-01-01T00:00:00Z
exec tollgate key rotate $OLD --json
stdout '"expiresAt":"2099'`)
}

// The tenant's made-up hash ends in the id of a key of acme's.
func TestAFalseClaimMakesAKeyStandForNoOther(t *testing.T) {
	t.Parallel()
	runStory(t, "replay", `exec sh apply.sh $LIAR names-plain.json
exec sh apply.sh $TOLLGATE_TOKEN proven.json
exec tollgate key show --raw an-honest-key --json
! stdout '`+apikey.ID("plain")+`'
check -await-lease an-honest-key GET / allow`)
}

const beforeTheReplay = "# Anything before the replay goes here."

func TestAReplayKeepsARevocationThatWasFalselyVoided(t *testing.T) {
	t.Parallel()
	const put = "exec tollgate key import owned.txt --tenant acme --allow-weak-keys\n"
	const ask = "exec tollgate tenant put acme\ncheck -await-lease an-owned-key GET / deny key_revoked\n"
	t.Run("imported first", func(t *testing.T) {
		t.Parallel()
		list := "exec tollgate key list acme\nstdout " + apikey.ID("an-owned-key")
		runEditedStory(t, "replay", strings.NewReplacer(beforeTheReplay, put, "# The ending goes here.", ask+list))
	})
	t.Run("imported afterwards", func(t *testing.T) {
		t.Parallel()
		runStory(t, "replay", put+ask)
	})
}

func TestAGateThatStartsBeforeTheReplayAllowsNoRevokedKey(t *testing.T) {
	t.Parallel()
	runEditedStory(t, "replay", strings.NewReplacer(beforeTheReplay, `exec tollgate gate --config c/a/g/gate.yaml &gate&
await '(?m)a/g +a/k0 .* none: it refuses' tollgate status
exec curl -s -w 'status %{http_code}' $GATE/v1/check -H 'Authorization: Bearer leaked' -H 'X-Forwarded-Method: GET' -H 'X-Forwarded-Uri: /' -H 'X-Forwarded-For: 192.0.2.1'
stdout 'status 503'
stop`))
}
