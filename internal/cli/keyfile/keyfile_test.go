package keyfile

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/policy"
)

const secret = "sk_SECRET_4eC39HqLyjWDarjt"

func readAll(text string, o Options) (keys []adminclient.Key, _ error) {
	for next := Read(strings.NewReader(strings.ReplaceAll(text, "$K", secret)), o); ; {
		key, err := next()
		if err == io.EOF {
			return keys, nil
		} else if err != nil {
			return keys, err
		}
		keys = append(keys, key)
	}
}

func TestWhatStandsAroundKeysNeverBecomesOne(t *testing.T) {
	always := []string{"NULL", "null", `\N`, "None", "api_key", "API_KEY", "Key", "#N/A", "undefined", "0"}
	for _, line := range append(always, "hunter2", "(3 rows)", "Exported on the first of May", "--------------------+-----", "customer_api_key_value", "YOUR-API-KEY-HERE",
		"PlaintextApiKeyValue", "stripe_secret_key", "KEY_NOT_AVAILABLE", "00000000-0000-0000-0000-000000000001",
		"00000000-0000-0000-0000-000000000000", "sk_live_****************1234", "sk_live_xxxxxxxxxxxx1234", "sk_live_4eC39...Darjt",
		`"$K"`, "$K,acme", "$K\tacme", "API_KEY=$K", "#$K", "1.23456789012346E+31", "2030-01-31T12:00:00Z", "someone@example.com", "https://example.com/keys") {
		if _, err := readAll("$K\n\n"+line+"\n", Options{Tenant: "acme"}); err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("in a list, %s gives %v", line, err)
		}
		table := "key,tenant\n\"" + strings.ReplaceAll(line, `"`, `""`) + "\",acme\n"
		if _, err := readAll(table, Options{}); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("in a table, %s gives %v", line, err)
		}
		if _, err := readAll(table, Options{AllowWeak: true}); (err != nil) != (slices.Contains(always, line) || strings.Contains(line, "\t")) {
			t.Errorf("with weak keys allowed, %s gives %v", line, err)
		}
	}
	for heading, o := range map[string]Options{"subscriber_access_code": {Tenant: "acme"}, "Key,Tenant": {Tenant: "acme", AllowWeak: true}} {
		if keys, err := readAll(heading+"\n$K\n", o); err == nil || len(keys) > 0 {
			t.Errorf("the heading %s is taken", heading)
		}
	}
}

func TestRandomKeysAreTaken(t *testing.T) {
	random, b := rand.NewChaCha8([32]byte{}), make([]byte, 16)
	for range 20_000 {
		random.Read(b)
		for _, key := range []string{
			fmt.Sprintf("%x", b), fmt.Sprintf("%X", b[:8]), fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:]), fmt.Sprintf("key-%x", b),
			base64.StdEncoding.EncodeToString(b), base64.RawURLEncoding.EncodeToString(b[:12]), "api_key_" + strings.ToLower(base32.StdEncoding.EncodeToString(b[:15])),
		} {
			if _, err := (Options{}).readKey(key); err != nil {
				t.Fatalf("%s: %v", key, err)
			}
		}
	}
}

// Each of these was drawn at random, among a few million of its form.
func TestRandomKeysThatLookOddAreTaken(t *testing.T) {
	for key := range strings.FieldsSeq(`4466544545665445 CFKEY_Vr-sbwrcel key_Ymik-xaq-a-FF_wy api_key_Sgcome_btvfqrucndg_EEN keyTrfrClxOeqnqxs
		key_Utdrjgxdyfgg HoveIkwkeYpbatahHhsw LPAG-EKEY-KWWA-LDII nyif-iefr-dkey-znpn`) {
		if _, err := (Options{}).readKey(key); err != nil {
			t.Errorf("%s: %v", key, err)
		}
	}
}

func TestATableReadsTheSameHoweverItWasWritten(t *testing.T) {
	const cells = "$K,acme,a b,2030-01-31"
	tables := []string{
		"Key,Tenant,Scopes,EXPIRES\r\n" + cells, "\ufeff\"key\",\"tenant\",\"scopes\",\"expires\"\r" + cells + "\r",
		"key, tenant, scopes, expires\n$K , acme , \"a b\", 2030-01-31 \n", "sep=;\nkey;tenant;scopes;expires\n$K;acme;a,b;31.01.2030\n",
		"key\ttenant\tscopes\texpires\n$K\tacme\ta b\t2030-01-31\n", " key | tenant | scopes | expires\n $K | acme | a b | 2030-01-31\n",
		"\n,,,\n,key,tenant,scopes,expires,,\n  \n," + cells + ",,\n,,,,,\n",
		fmt.Sprintf("id,tenant,scopes,expires\n%X,acme,a b,2030-01-31", sha256.Sum256([]byte(secret))),
		fmt.Sprintf("id,tenant,scopes,expires\n\\x%s,acme,a b,2030-01-31", policy.HashKey([]byte(secret))),
	}
	for _, scopes := range []string{`"a,b"`, `"a, b"`, "a;b", "a|b", `"{a,b}"`, `"[""a"", ""b""]"`, "\"a\nb\""} {
		tables = append(tables, "key,tenant,scopes,expires\n$K,acme,"+scopes+",2030-01-31")
	}
	for _, date := range []string{"2030-01-31 00:00:00+00", "2030-01-31 01:00:00.25+01:00", "2030-01-31 00:00", "2030-01-31T00:00:00", "2030-01-30 19:00:00 -0500", "2030-01-31 00:00:00 UTC",
		"2030/1/31", "31-Jan-2030", "January 31, 2030", "Thu, 31 Jan 2030 00:00:00 GMT", "1896048000", "1896048000123"} {
		tables = append(tables, "key,tenant,scopes,expires\n$K,acme,a b,\""+date+`"`)
	}
	want := fmt.Sprint(policy.HashKey([]byte(secret)), "acme", []string{"a", "b"}, time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC).Unix(), "")
	for _, table := range tables {
		if keys, err := readAll(table, Options{}); err != nil || len(keys) != 1 || fmt.Sprint(keys[0].ID, keys[0].Tenant, keys[0].Scopes, keys[0].Expires, keys[0].Relative) != want {
			t.Errorf("%q is read as %v, %v", table, keys, err)
		}
	}
	if keys, err := readAll("key,tenant,scopes,expires\n$K,acme,NULL,\\N\n", Options{}); err != nil || keys[0].Expires != 0 || len(keys[0].Scopes) > 0 {
		t.Errorf("null cells are read as %v, %v", keys, err)
	}
}

func TestScopesKeepTheirOwnBraces(t *testing.T) {
	for _, cell := range []string{"{org}/repos/{id}", "{org}:read {org}:{action}", "repos/{id}"} {
		if keys, err := readAll("key,tenant,scopes\n$K,acme,"+cell, Options{}); err != nil || strings.Join(keys[0].Scopes, " ") != cell {
			t.Errorf("%s is read as %v, %v", cell, keys, err)
		}
	}
}

func TestAFaultInATableIsNamed(t *testing.T) {
	const top = "key,tenant,scopes,expires\n"
	for table, want := range map[string]string{
		"":                                        "line 1: this is not a header",
		"$K,acme\n":                               "line 1: this is not a header",
		"key,tenant,created_at\n":                 "line 1: column 3 (created_at)",
		"key,tenant,Key\n":                        "line 1: two columns",
		top:                                       "has no key",
		"key,id,tenant\n":                         "not both",
		"key,scopes\n":                            "called tenant",
		top + "$K,acme,,0":                        "line 2: an expiry of 0",
		top + "$K,acme,,01/02/2030":               "line 2: this expiry may begin",
		top + "$K,acme,,2030-01-31 12:00:00 EST":  "line 2: an expiry is",
		top + "$K,acme,,47514":                    "line 2: an expiry is",
		top + "$K,acme,,9999-12-31":               "leave the cell empty",
		top + "$K,acme,a":                         "line 2: the header has 4",
		top + "$K,acme,a,b,2030-01-31":            "line 2: column 5 has no name",
		top + "$K,,,":                             "line 2: the tenant is missing",
		top + `$K,acme,"['a', 'b']",`:             "line 2: write scopes",
		"\n" + top + "\"$K\"x,acme,,":             "line 3: ",
		top + "$K,caf\xe9,,":                      "line 2: this is not UTF-8",
		top + `"` + strings.Repeat("a\n", 50_000): "line 2: it is over",
		fmt.Sprintf("id,tenant\n%x,acme", sha256.Sum256([]byte("NULL"))): "line 2: this is a heading, or stands for no key",
	} {
		if keys, err := readAll(table, Options{}); len(keys) > 0 || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q gives %d keys and %v", table, len(keys), err)
		}
	}
}

func TestThePartOfALineBeforeAFaultIsNoKey(t *testing.T) {
	if keys, err := readAll("$K\xe9tail\n", Options{Tenant: "acme"}); len(keys) > 0 || err == nil {
		t.Errorf("it gives %d keys and %v", len(keys), err)
	}
}

func FuzzKeySources(f *testing.F) {
	f.Add("key,tenant,scopes,expires\nSECRET,acme,a b,2030-01-01\n\"SECRET\"x,acme,,\n")
	f.Add("\ufeffid,tenant\r\n3f6c1b0e9a7d4c25b8e1f0a2d4c6e8b0,acme\r\nSECRET,acme\r\n")
	f.Add("SECRET\n\nSECRET\x00\n")
	f.Fuzz(func(t *testing.T, input string) {
		for _, o := range []Options{{}, {AllowWeak: true}, {Tenant: "acme"}, {Tenant: "acme", AllowWeak: true}} {
			keys, err := readAll(input, o)
			if len(keys) > strings.Count(input, "\n")+strings.Count(input, "\r")+1 {
				t.Fatal("more keys than lines")
			} else if err != nil && strings.Contains(err.Error(), "SECRET") {
				t.Errorf("the error repeats the input: %v", err)
			}
		}
	})
}
