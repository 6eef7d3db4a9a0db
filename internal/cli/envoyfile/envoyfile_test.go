package envoyfile

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/manifest"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// read returns a line for each limit of a file's descriptors, or the error.
func read(t *testing.T, text string, o Options) string {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("f.yaml", []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	domains, _, err := Read([]string{"f.yaml"}, o)
	if err != nil {
		return err.Error()
	}
	var lines []string
	names := map[string]bool{}
	for _, l := range domains[0].Limits {
		if err := policy.Validate([]*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}}}); err != nil || names[l.Name] {
			t.Errorf("%s is invalid (%v), or is named twice", l.Name, err)
		}
		if names[l.Name] = true; l.Envoy.Kind != descriptor.Override {
			lines = append(lines, manifest.DescribeLimit(l))
		}
	}
	return strings.Join(lines, "\n")
}

const plain = `domain: d
descriptors:
  - key: a
    value: 010
    shadow_mode: true
    rate_limit: {unit: minute, requests_per_unit: 1000}
  - key: b
    rate_limit: {unit: minute, requests_per_unit: 5}
`

func TestAFileMeansTheSameHoweverItIsWritten(t *testing.T) {
	const want = `1000 every 1m, for Envoy's (a="010"), in shadow` + "\n5 every 1m, for Envoy's (b), per descriptor in each region"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	for name, text := range map[string]string{
		"plain":       plain,
		"Windows":     "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"UTF-16":      wide,
		"markers":     "# limits\n---\n" + plain + "---\n",
		"YAML 1.1":    strings.NewReplacer("true", "yes", "1000", "1_000", "minute", "MINUTE").Replace(plain),
		"empty value": strings.Replace(plain, "key: b", "key: b\n    value:\n    descriptors:", 1),
		"anchors":     strings.NewReplacer("{unit: minute, requests_per_unit: 1000", "&r {unit: minute, requests_per_unit: 1000", "{unit: minute, requests_per_unit: 5", "{requests_per_unit: 5, <<: *r").Replace(plain),
	} {
		if got := read(t, text, Options{}); got != want {
			t.Errorf("%s:\n%s", name, got)
		}
	}
}

func TestOptions(t *testing.T) {
	got := read(t, "domain: d\ndescriptors: [{key: a, value: b, rate_limit: {unit: month, requests_per_unit: 1}}, {key: a}]", Options{CalendarMonths: true, Shadow: true, WaitMs: 9})
	if got != "1 every calendar month, for Envoy's (a=b), waiting up to 9 ms, in shadow\nexempt, for Envoy's (a)" {
		t.Error(got)
	}
}

func TestDescriptorsThatLookAlikeGetNamesOfTheirOwn(t *testing.T) {
	long := strings.Repeat("x", 300)
	items := `{key: "a:b"}, {key: a, value: b}, {key: a_b}, {key: a/b}, {key: a, descriptors: [{key: b}]}, {key: a, value: "b "}, {key: a, value: b_}`
	if got := read(t, fmt.Sprintf("domain: d\ndescriptors: [%s, {key: %[2]s1}, {key: %[2]s2}]", items, long), Options{}); strings.Count(got, "exempt") != 9 {
		t.Error(got)
	}
}

func TestWhatCannotBeKeptIsNamedByItsLine(t *testing.T) {
	edit := func(from, to string) string { return strings.Replace(plain, from, to, 1) }
	doubling := "domain: d\ndescriptors:\n- {key: k0, descriptors: &l0 [{key: a}, {key: b}]}\n"
	for i := 1; i < 30; i++ {
		doubling += fmt.Sprintf("- {key: k%d, descriptors: &l%[1]d [{key: a, descriptors: *l%d}, {key: b, descriptors: *l%[2]d}]}\n", i, i-1)
	}
	for text, want := range map[string]string{
		"":                                     "f.yaml:1: the file is empty",
		"- a":                                  "f.yaml:1: write names with their values",
		"apiVersion: v1\nkind: ConfigMap":      "f.yaml:1: this is a manifest for Kubernetes",
		plain + "---\n" + plain:                "f.yaml:10: the service reads only a file's first document",
		edit("domain: d", "domain:"):           "f.yaml:1: the domain is missing",
		edit("domain: d", "domain: '*'"):       "f.yaml:1: a domain becomes a tenant",
		edit("key: b", "value: b"):             "f.yaml:7: the key is missing",
		edit("key: b", "key: b*"):              "f.yaml:7: a key cannot have a *",
		edit("key: b", "key: [b]"):             "f.yaml:7: write one value",
		edit("shadow_mode", "key"):             "f.yaml:5: ",
		edit("    shadow", "\tshadow"):         "f.yaml:5: line 5 has a tab",
		edit("domain: ", "domain:\u00a0"):      "line 1 has a tab or a no-break space",
		"```yaml\n" + plain:                    "f.yaml:1: found character that cannot start any token, in \"```yaml\"",
		edit("shadow_mode", "share_threshold"): "f.yaml:3: only a value with * can share",
		edit("true", "maybe"):                  `f.yaml:5: "maybe" is not true or false`,
		edit("minute", "minutes"):              `f.yaml:6: the unit is "minutes"`,
		edit("1000", "-1"):                     `f.yaml:6: "-1" is not a whole number`,
		edit("1000", "1.000"):                  `f.yaml:6: "1.000" is not a whole number`,
		edit("1000", "4294967296"):             `f.yaml:6: "4294967296" is not a whole number`,
		edit("1000", "1, unlimited: true"):     "f.yaml:6: a limit that is unlimited has no unit",
		edit("1000", "1, shadow_mode: true"):   `f.yaml:6: "shadow_mode" has no meaning here`,
		edit("1000", "1, replaces: [{}]"):      "f.yaml:6: replaces must name another limit",
		doubling:                               "a domain can have only 10000 limits",

		"domain: d\ndescriptors: &all [{key: a, descriptors: *all}]": "f.yaml:2: descriptors can be nested only 32 deep",
	} {
		if got := read(t, text, Options{}); !strings.Contains(got, want) {
			t.Errorf("%.200s\ngot:  %.300s\nwant: %s", text, got, want)
		}
	}
}
