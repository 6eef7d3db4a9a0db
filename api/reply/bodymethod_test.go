package reply

import (
	"strings"
	"testing"
)

func TestAMethodIsFoundHoweverABodyIsWrittenAndCut(t *testing.T) {
	for body, want := range map[string]string{
		"_method=delete":                   "DELETE",
		"a=%&%5fmethod=P%55T&b=1":          "PUT",
		"+.method=GET;_method[0]=PATCH":    "GET PATCH",
		`{"a": 1, "\u005fmethod" : "Put"}`: "PUT",
		"--b\r\nContent-Disposition: form-data; name=\"_me\\thod\"\r\nContent-Type: text/plain\r\n\r\nDELETE\r\n--b--": "DELETE",
		"payment_method=delete&method=PUT": "",
		"_method=post&then=DELETE":         "",
		"_method=deleted":                  "",
	} {
		for cut := range len(body) {
			f := FindMethods("POST")
			f.Read([]byte(body[:cut]), false)
			if f.Read([]byte(body[cut:]), true); strings.Join(f.found, " ") != want {
				t.Fatalf("%q, cut at %d, names %q", body, cut, f.found)
			}
		}
	}
}
