package policy

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestValidateNamesThePositionAndTheFault(t *testing.T) {
	const id = `"id": "00112233445566778899aabbccddeeff"`
	const limit = `"tenant": "acme", "name": "api", "windowSeconds": 60`
	for text, want := range map[string]string{
		`{"putKey": {` + id + `, "tenant": "acme", "scopes": ["charges:write"], "expiresAt": "2030-01-01T00:00:00Z"}}`: "",
		`{"putRule": {"id": "all", "cedar": "permit (principal, action, resource);"}}`:                                 "",
		`{"putLimit": {` + limit + `, "method": "POST", "pathPrefix": "/v1/a b/."}}`:                                   "",

		`{"putRule": {"tenant": "Müller & Co.", "id": "no deletes (#7)", "cedar": "permit (principal, action, resource);"}}`: "",
		`{"deleteLimit": {"tenant": "auth0|7", "name": "v1/charges"}}`:                                                       "",

		`{"putTenant": {"id": "acme "}}`:                "changes[1].putTenant: id:",
		`{"putTenant": {"id": "*"}}`:                    "changes[1].putTenant: id:",
		`{"putTenant": {"id": "a\u0000b"}}`:             "changes[1].putTenant: id:",
		`{"putTenant": {"id": "a", "suspended": true}}`: "changes[1].putTenant: suspended:",

		`{}`:                                   "changes[1]: is empty",
		`{"putTenant": {}}`:                    "changes[1].putTenant: id:",
		`{"putTenant": {"id": "a\r\nb"}}`:      "changes[1].putTenant: id:",
		`{"revokeKey": {"id": "tg_a-secret"}}`: "changes[1].revokeKey: id: a key's id is 32 hex digits",
		`{"putKey": {` + id + `}}`:             "changes[1].putKey: tenant:",
		`{"deleteRule": {"tenant": "acme"}}`:   "changes[1].deleteRule: id:",
		`{"deleteLimit": {"name": "api"}}`:     "changes[1].deleteLimit: tenant:",

		`{"putKey": {` + id + `, "tenant": "a", "scopes": [""]}}`:            "changes[1].putKey: scopes[0]:",
		`{"expireKey": {` + id + `, "expiresAt": "1970-01-01T00:00:00Z"}}`:   "changes[1].expireKey: expiresAt:",
		`{"putRule": {"id": "r", "cedar": "permit (principal,\n action"}}`:   "changes[1].putRule: cedar: line 2, column",
		`{"putLimit": {"tenant": "a", "name": "a=1,b", "windowSeconds": 1}}`: "changes[1].putLimit: name:",
		`{"putLimit": {"tenant": "a", "name": "a", "windowSeconds": 86401}}`: "changes[1].putLimit: windowSeconds:",
		`{"putLimit": {` + limit + `, "limit": "1000000000000000"}}`:         "changes[1].putLimit: limit:",
		`{"putLimit": {` + limit + `, "method": "post"}}`:                    "changes[1].putLimit: method:",
		`{"putLimit": {` + limit + `, "key": "abc"}}`:                        "changes[1].putLimit: key:",
		`{"putLimit": {` + limit + `, "pathPrefix": "/%61"}}`:                "changes[1].putLimit: pathPrefix:",
	} {
		c := new(tollgatev1.Change)
		if err := protojson.Unmarshal([]byte(text), c); err != nil {
			t.Fatal(err)
		}
		err := Validate(changes{putTenant(&tollgatev1.Tenant{Id: "acme"}), c})
		if got := fmt.Sprint(err); (err == nil) != (want == "") || !strings.HasPrefix(got, want) || strings.Contains(got, "secret") {
			t.Errorf("%s\ngot %v; want %q", text, err, want)
		}
	}
}

func TestValidateBoundsTheSize(t *testing.T) {
	revoke := changes{{Kind: &tollgatev1.Change_RevokeKey{RevokeKey: &tollgatev1.KeyRef{Id: KeyID{}.String()}}}}
	if err := Validate(slices.Repeat(revoke, 10_000)); err != nil {
		t.Error(err)
	}
	large := changes{putRule("", "r", rule("permit", "true")+strings.Repeat(" ", 10_000))}
	for _, c := range []changes{slices.Repeat(revoke, MaxChanges+1), slices.Repeat(large, 400)} {
		if err := Validate(c); err == nil || !strings.Contains(err.Error(), "too large") {
			t.Errorf("%d changes: %v", len(c), err)
		}
	}
}

func TestPlainASCIIFindsEveryOtherByteInEveryPlace(t *testing.T) {
	for _, filler := range []byte{' ', '~'} {
		for n := 1; n <= 17; n++ {
			for at := range n {
				for b := range 256 {
					s := bytes.Repeat([]byte{filler}, n)
					s[at] = byte(b)
					if got, want := isPlainASCII(string(s)), ' ' <= b && b <= '~'; got != want {
						t.Fatalf("%q: got %v", s, got)
					}
				}
			}
		}
	}
}
