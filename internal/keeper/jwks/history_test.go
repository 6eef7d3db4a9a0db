package jwks

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

// newKeySets returns a function that makes a set with a key for each letter.
func newKeySets() func(kids string) jwt.KeySet {
	signers := map[rune]jwttest.Key{}
	return func(kids string) jwt.KeySet {
		var keys []jwttest.Key
		for _, kid := range kids {
			if _, made := signers[kid]; !made {
				signers[kid] = jwttest.NewKey("EdDSA", string(kid))
			}
			keys = append(keys, signers[kid])
		}
		set, _ := jwt.ParseKeySet(jwttest.Set(keys...))
		return set
	}
}

func TestOnlyACopyFromBeforeTheLogsSetIsHearsay(t *testing.T) {
	setOf := newKeySets()
	source := Source{Keys: setOf("a").String(), SavedAt: time.Now().Add(-time.Hour)}
	for age, want := range map[time.Duration]bool{time.Minute: false, 2 * time.Hour: true} {
		if got := new(history).consider(source, Answer{Keys: setOf("b"), Age: age}).IsHearsay; got != want {
			t.Errorf("a copy that is %v old is hearsay: %v, want %v", age, got, want)
		}
	}
}

func TestAKeeperAloneWithdrawsAKeyOnlyOnce(t *testing.T) {
	setOf, h := newKeySets(), new(history)
	consider := func(saved, served string) *Change {
		return h.consider(Source{Keys: setOf(saved).String()}, Answer{Keys: setOf(served)})
	}
	consider("ab", "ab")
	if needs := consider("ab", "a").Needs; needs != AnyKeeper {
		t.Errorf("the withdrawal needs %v", needs)
	}
	consider("a", "a")
	if consider("ab", "a").Needs == AnyKeeper {
		t.Error("it may withdraw the key again, though most keepers have put it back")
	}
}

func TestNoKeeperAloneBringsBackAWithdrawnKey(t *testing.T) {
	setOf := newKeySets()
	// The log has gone from the key a to some others.
	for name, c := range map[string]struct {
		saved      string
		served     []string
		lasts, age time.Duration
		want       Agreement
	}{
		"a further rotation":            {saved: "b", served: []string{"b", "c"}, want: AnyKeeper},
		"a set from before the history": {saved: "b", served: []string{"c"}, want: MostKeepers},
		"an old copy of it that stays":  {saved: "b", served: []string{"c"}, lasts: patience, age: time.Hour, want: MostKeepers},
		"a rotation that nobody saw":    {saved: "b", served: []string{"c"}, lasts: patience, want: AnyKeeper},
		"the end of a rotation":         {saved: "ab", served: []string{"ab", "b"}, want: AnyKeeper},
		"an old copy of that end":       {saved: "ab", served: []string{"b"}, age: time.Hour, want: MostKeepers},
		"a cache that is behind":        {saved: "b", served: []string{"a"}, want: EveryKeeper},
		"one that lacks the new key":    {saved: "ab", served: []string{"a"}, want: EveryKeeper},
		"a set that the log never had":  {saved: "b", served: []string{"a", "ab"}, want: EveryKeeper},
		"a cache that stays behind":     {saved: "b", served: []string{"a"}, lasts: time.Hour, want: MostKeepers},
		"a provider that goes back":     {saved: "b", served: []string{"b", "a"}, lasts: time.Hour, want: MostKeepers},
		"a cache that tells its age":    {saved: "b", served: []string{"b", "a"}, age: time.Hour, want: EveryKeeper},
		"a new key that is withdrawn":   {saved: "ab", served: []string{"ab", "a"}, want: AnyKeeper},
		"and stays so":                  {saved: "ab", served: []string{"ab", "a"}, lasts: patience, want: AnyKeeper},
	} {
		for _, restarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				h, source := new(history), Source{Keys: setOf(c.saved).String(), SavedAt: time.Now()}
				if restarted {
					source.Retired = string(slices.Concat(retiredBy(setOf(c.saved), setOf("a").String())...))
				} else {
					h.noteSaved(setOf("a").String())
				}
				var answer Answer
				for _, kids := range c.served {
					answer = Answer{Keys: setOf(kids), Age: c.age}
					h.consider(source, answer)
				}
				time.Sleep(c.lasts)
				if got := h.consider(source, answer).Needs; got != c.want {
					t.Errorf("%s, restarted %v: it needs %v, and should need %v", name, restarted, got, c.want)
				}
			})
		}
	}
}

func TestALastingStaleCacheDoesNotOutvoteKeepersThatUpholdTheSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		setOf, h := newKeySets(), new(history)
		source, stale := Source{Keys: setOf("b").String(), IsUpheld: true}, Answer{Keys: setOf("a")}
		h.consider(source, stale)
		time.Sleep(2 * patience)
		if needs := h.consider(source, stale).Needs; needs != MostKeepers {
			t.Errorf("it needs %v", needs)
		}
	})
}
