package jwt

import (
	"fmt"
	"strings"
	"testing"
)

// BenchmarkDearestForgery times the tokens that make the most work of their 8 KB.
func BenchmarkDearestForgery(b *testing.B) {
	s, parts := (*Issuers)(nil).put(issuerWith("main", es)), strings.Split(es.Sign(usual), ".")
	var names strings.Builder
	for i := range 700 {
		fmt.Fprintf(&names, `"%x":0,`, i)
	}
	for name, extra := range map[string]string{
		"usual":   "",
		"long":    `"x":"` + strings.Repeat("x", 5600) + `",`,
		"escapes": `"x":"` + strings.Repeat(`\n`, 2800) + `",`,
		"nested":  `"x":` + strings.Repeat("[", 2800) + strings.Repeat("]", 2800) + ",",
		"a list":  `"x":[` + strings.Repeat("0,", 2800) + "0],",
		"names":   names.String(),
		"a scope": `"scope":[` + strings.Repeat(`"",`, 1860) + `""],`,
	} {
		const header, claims = `"alg":"ES256"}`, `"iss":"https://login.example","aud":"api"}`
		for part, token := range map[string]string{
			"header": encode("{"+extra+header) + "." + encode("{"+claims) + "." + parts[2],
			"claims": encode("{"+header) + "." + encode("{"+extra+claims) + "." + parts[2],
		} {
			b.Run(part+"/"+name, func(b *testing.B) {
				for b.ReportAllocs(); b.Loop(); {
					if t, _ := s.Verify([]byte(token)); t != nil {
						b.Fatal("it passed")
					}
				}
			})
		}
	}
}

func TestAHeaderOfManyValuesIsRefusedUnread(t *testing.T) {
	s, parts := (*Issuers)(nil).put(issuerWith("main", es)), strings.SplitN(es.Sign(usual), ".", 2)
	for value, want := range map[string]Flaw{
		strings.Repeat("[", 2000) + strings.Repeat("]", 2000):              Malformed,
		strings.Repeat(`{"":`, 1000) + "0" + strings.Repeat("}", 1000):     Malformed,
		"[" + strings.Repeat("0,", 2000) + "0]":                            Malformed,
		"[" + strings.Repeat(`"`+strings.Repeat("c", 1000)+`",`, 4) + "0]": BadSignature, // as long as a chain of certificates
	} {
		if _, flaw := s.Verify([]byte(encode(`{"alg":"ES256","x":`+value+"}") + "." + parts[1])); flaw != want {
			t.Errorf("%.20s: %v", value, flaw)
		}
	}
}
