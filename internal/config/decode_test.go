package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

var oddNames = []string{"000123", "000189", "1.10", "1_000", "0x10", "0o17", "0b11", "1e3", "1.0e3", "+1", "-0", "1.", ".5", ".inf", ".NaN",
	"yes", "no", "on", "off", "True", "FALSE", "2030-01-31", "12:30", "123456789012345678901234567890", "00000000000000000000000000000017"}

type sample struct {
	Name   string            `yaml:"name"`
	Plan   *string           `yaml:"plan" null:"refuse"`
	List   []string          `yaml:"list"`
	Map    map[string]string `yaml:"map"`
	Count  uint64            `yaml:"count"`
	Signed int32             `yaml:"signed"`
	Share  float64           `yaml:"share"`
	On     bool              `yaml:"on"`
	Inner  []sample          `yaml:"inner"`
}

func TestANameIsTheTextThatWasWritten(t *testing.T) {
	for _, name := range oddNames {
		var got sample
		err := Decode(fmt.Appendf(nil, "name: &n %[1]s\nplan: *n\nlist: [%[1]s, *n]\nmap:\n  %[1]s: %[1]s\n", name), &got)
		if want := (sample{Name: name, Plan: &name, List: []string{name, name}, Map: map[string]string{name: name}}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s is read as %+v, %v", name, got, err)
		}
	}
}

func TestAScalarMeansWhatItsPlaceAsksFor(t *testing.T) {
	for source, want := range map[string]sample{
		"count: 0100":                          {Count: 100},
		"count: 0189":                          {Count: 189},
		"count: 1_000":                         {Count: 1000},
		"count: 0x10":                          {Count: 16},
		"count: 1.048576e+06":                  {Count: 1 << 20},
		`count: "9007199254740993"`:            {Count: 1<<53 + 1},
		"signed: -010":                         {Signed: -10},
		"share: 010":                           {Share: 10},
		"name: &n 010\ncount: *n":              {Name: "010", Count: 10},
		"count: &n 010\nname: *n":              {Name: "010", Count: 10},
		"name: null\nplan:\nlist: ~\non: true": {On: true},
		"list: [null, ~]":                      {List: []string{"null", "~"}},
		"map: {null: Null, 1.1: a, 1.10: b}":   {Map: map[string]string{"null": "Null", "1.1": "a", "1.10": "b"}},
		"map:\n  ? 010\n  : a":                 {Map: map[string]string{"010": "a"}},
		"\ufeff---\nname: 01\n...\n# end":      {Name: "01"},
		"# nothing":                            {},
		"inner:\n- &a {name: a, count: 1}\n- {<<: [{count: 2}, *a], name: b}": {Inner: []sample{{Name: "a", Count: 1}, {Name: "b", Count: 2}}},
		"inner:\n- &a {name: 01}\n- {<<: *a, count: 010}":                     {Inner: []sample{{Name: "01"}, {Name: "01", Count: 10}}},
	} {
		var got sample
		if err := Decode([]byte(source), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q is read as %+v, %v", source, got, err)
		}
	}
}

func TestAScalarThatWouldChangeIsRefused(t *testing.T) {
	for _, source := range []string{"count: 1.5", "count: 1e-3", `count: "0.9"`, "count: -1", "count: 18446744073709551616", "count: 1,000", "signed: 2147483648",
		"signed: -.inf", "share: .nan", "on: yes", "on: 1", "plan: null", "plan: ~", "list:\n-\n- a", "map: {a: }", "map: {1: a, '1': b}", "name: a\n...\nname: b",
		"inner: &a [{inner: *a}]"} {
		var got sample
		if Decode([]byte(source), &got) == nil {
			t.Errorf("%q is read as %+v", source, got)
		}
	}
}

func TestTheEnvironmentKeepsNamesAndNumbers(t *testing.T) {
	var k Keeper
	err := new(file).override(&k, []string{"TOLLGATE_KEEPER_MAX_SESSIONS=0100", "TOLLGATE_KEEPER_ADMIN_OIDC_GRANTS=[{value: 1.10, role: tenant, tenant: 000123}]"})
	if want := []Grant{{Value: "1.10", Role: "tenant", Tenant: "000123"}}; err != nil || k.MaxSessions != 100 || !reflect.DeepEqual(k.AdminOIDC.Grants, want) {
		t.Errorf("got %d and %+v, %v", k.MaxSessions, k.AdminOIDC, err)
	}
}

func TestWhatIsSavedIsReadBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "saved.yaml")
	for _, name := range append([]string{"null", "~", "", "<<", "? a", "---", "...", "a\tb", "\ta", "a\nb\n", "a: b", "[::1]:7400", "é", `a"\b`, "a:"}, oddNames...) {
		var got sample
		want := sample{Name: name, Plan: &name, List: []string{name}, Map: map[string]string{}, Inner: []sample{}}
		if err := save(path, want); err != nil {
			t.Fatal(err)
		}
		source, _ := os.ReadFile(path)
		if err := Decode(source, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q is read back as %+v, %v", name, got, err)
		}
	}
}

// Programs that write a config often give null for what is not set. A role that needs a tenant is refused without one anyway.
func TestAGrantsTenantMayBeNull(t *testing.T) {
	var g Grant
	if err := Decode([]byte("{value: ops, role: admin, tenant: null}"), &g); err != nil || g != (Grant{Value: "ops", Role: "admin"}) {
		t.Errorf("got %+v, %v", g, err)
	}
}

func TestAMapsOwnEntryWinsOverAMergedOne(t *testing.T) {
	for _, source := range []string{"map:\n  a: own\n  <<: {a: merged, b: merged}", "map:\n  <<: {a: merged, b: merged}\n  a: own"} {
		var got sample
		if err := Decode([]byte(source), &got); err != nil || !reflect.DeepEqual(got.Map, map[string]string{"a": "own", "b": "merged"}) {
			t.Errorf("%q is read as %v, %v", source, got.Map, err)
		}
	}
}

func TestWhiteSpaceInAScalarIsReadAsYAMLSays(t *testing.T) {
	for source, want := range map[string]string{
		"name: a\tb\t# c":              "a\tb",
		"name: 'a\r\n  b'\r\n":         "a b",
		"name: \"a\r\n\r\n  b\"":       "a\nb",
		"name: 'a\n  ''b'' c'":         "a 'b' c",
		"name: 'a\n  '' b'":            "a ' b",
		"name: a\n  \n  \n  b":         "a\n\nb",
		"name: |\r\n  a\tb\r\n  c\r\n": "a\tb\nc\n",
	} {
		var got sample
		if err := Decode([]byte(source), &got); err != nil || got.Name != want {
			t.Errorf("%q is read as %q, %v", source, got.Name, err)
		}
	}
	for _, source := range []string{"count: 1\t0", "on: tr\tue"} {
		if err := Decode([]byte(source), new(sample)); err == nil {
			t.Errorf("%q is taken", source)
		}
	}
}

func TestWhatOtherToolsWriteAroundADocumentIsPassedOver(t *testing.T) {
	for _, source := range []string{"%YAML 1.2\n---\nname: a\n", "name: a\n---\n", "---\n# licence\n---\nname: a\n...\n---\n# end\n", "name: |-\n  a\n---\n",
		"# comment\rname: a\r", "\xff\xfen\x00a\x00m\x00e\x00:\x00 \x00a\x00"} {
		var got sample
		if err := Decode([]byte(source), &got); err != nil || got.Name != "a" {
			t.Errorf("%q is read as %q, %v", source, got.Name, err)
		}
	}
	for _, source := range []string{"name: a\n---\ncount: 1", "name: a\n---\n---\ncount: 1", "name: r\xe9sum\xe9", "count: 5.000"} {
		if Decode([]byte(source), new(sample)) == nil {
			t.Errorf("%q is taken", source)
		}
	}
}

func TestAFaultNamesItsLineAndSetting(t *testing.T) {
	for line, want := range map[string]string{
		"plaintext: yes":                         `plaintext is "yes": write true or false`,
		"drain_delay: 5":                         `drain_delay is "5": write a time with its unit`,
		"trusted_proxies: [10.0.0.0/8, 1.2.3.4]": `trusted_proxies[1] is "1.2.3.4": write a network`,
		"trusted_proxies: 10.0.0.0/8":            `trusted_proxies is "10.0.0.0/8": write a list`,
		"max_connections: 10,000":                `max_connections is "10,000": write a number`,
		"decision_log: {otlp: on}":               `decision_log.otlp is "on": write true or false`,
		"otlp: http://collector":                 `otlp is "http://collector": write names with their values`,
		"key_header: [a, b]":                     `key_header: write one value`,
	} {
		if err := Decode([]byte("name: a\n"+line), new(Gate)); err == nil || !strings.HasPrefix(err.Error(), "[2:") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", line, err)
		}
	}
}

func TestAnIPv4NetworkWrittenAsIPv6IsTrusted(t *testing.T) {
	var g Gate
	_ = parse("gate.yaml", []byte(`trusted_proxies: ["::ffff:10.0.0.0/104", "::/0"]`), &g) // it lacks other settings
	if got := fmt.Sprint(g.TrustedProxies); got != "[10.0.0.0/8 ::/0]" {
		t.Errorf("it trusts %s", got)
	}
}

func TestASpaceThatIsNoneIsNamed(t *testing.T) {
	for _, source := range []string{"count: 1\nname:\u00a0a\non: true", "map:\n\ta: b"} {
		if err := Decode([]byte(source), new(sample)); err == nil || !strings.HasPrefix(err.Error(), "line 2 has a tab or a no-break space") {
			t.Errorf("%q gives %v", source, err)
		}
	}
}
