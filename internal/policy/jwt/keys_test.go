package jwt

import (
	"encoding/json"
	"maps"
	"testing"
)

func TestAKeyIsJudgedOnlyByWhatMatters(t *testing.T) {
	type members = map[string]any
	const used, leftOut, reported, refused = "used", "left out", "reported", "refused"
	for _, c := range []struct {
		with members
		want string
	}{
		{members{"x5c": []string{"bm90IGEgY2VydGlmaWNhdGU="}, "x5t": "short"}, used},
		{members{"e": "AAEAAQ=="}, used},
		{members{"d": nil, "k": "", "oth": []string{}, "key_ops": []string{}}, used},
		{members{"key_ops": []string{"verify"}}, used},
		{members{"key_ops": []string{"encrypt", "wrapKey"}}, leftOut},
		{members{"use": "enc"}, leftOut},
		{members{"kty": "rsa"}, reported},
		{members{"alg": "PS256"}, reported},
		{members{"kid": 7}, reported},
		{members{"d": "c2VjcmV0"}, refused},
		{members{"p": "c2VjcmV0", "use": "enc"}, refused},
		{members{"d": "c2VjcmV0", "kty": "new", "kid": 7}, refused},
	} {
		var key members
		public, _ := rs.Public().MarshalJSON()
		if err := json.Unmarshal(public, &key); err != nil {
			t.Fatal(err)
		}
		maps.Copy(key, c.with)
		text, _ := json.Marshal(members{"keys": []any{ed.Public(), key}})
		set, unusable, err := ReadKeySet(string(text))
		got := leftOut
		switch {
		case err != nil:
			got = refused
		case len(unusable) > 0:
			got = reported
		case len(set) == 2:
			got = used
		}
		if got != c.want || len(set) == 0 {
			t.Errorf("a key with %v is %s, and the set has %v", c.with, got, set.Names())
		}
	}
}
