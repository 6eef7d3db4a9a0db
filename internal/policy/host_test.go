package policy

import "testing"

func TestRulesSeeAHostInOneSpelling(t *testing.T) {
	const bad = "(refused)"
	var v Verdict
	for _, c := range [][2]string{
		{"api.example.com", "api.example.com"}, {"", ""}, // the second must not inherit the first's
		{"API.Example.com.:443", "api.example.com"}, {"api.example.com:", "api.example.com"},
		{"[2001:DB8::1]:8080", "[2001:db8::1]"}, {"[::1]", "[::1]"}, {"192.0.2.1:80", "192.0.2.1"},
		{"api.example.com:https", bad}, {"a:1:2", bad}, {"user@api.example.com", bad}, {"api%2eexample.com", bad}, {"a b", bad}, {":80", bad},
		{"[api.example.com]:80", bad}, {"[192.0.2.1]", bad}, {"[]", bad}, {"[[::1]]", bad}, {"[::1%eth0]", bad}, {"a,b", bad}, {"a:80,", bad},
	} {
		v.reset()
		got := bad
		if v.readFacts(&Call{Method: []byte("GET"), URI: []byte("/"), IP: []byte("192.0.2.1"), Host: []byte(c[0])}) == nil {
			got = v.facts.Host
		}
		if got != c[1] {
			t.Errorf("%q: got %q, want %q", c[0], got, c[1])
		}
	}
}

func TestNoSpellingOfConnectIsWellFormed(t *testing.T) {
	for _, method := range []string{"CONNECT", "connect", "Connect", "CONNECT ", "PRI"} {
		if new(Verdict).readFacts(&Call{Method: []byte(method), URI: []byte("/"), IP: []byte("192.0.2.1")}) == nil {
			t.Errorf("%q would go on to the rules", method)
		}
	}
}
