package reply

import (
	"bytes"
	"encoding/json"
	"mime/multipart"
	"net/url"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

const (
	asForm  = "application/x-www-form-urlencoded"
	asJSON  = "application/json"
	asParts = "multipart/form-data; boundary=b"
)

var anyMethod = strings.Join(overrides, " ")

func part(parameters, value string) string {
	return "--b\r\nContent-Disposition: form-data; " + parameters + "\r\n\r\n" + value + "\r\n"
}

func methodsIn(contentType, body string, cut int) methodList {
	f := FindMethods("POST", contentType)
	f.Read([]byte(body[:cut]), false)
	f.Read([]byte(body[cut:]), true)
	return f.found
}

func wantMethods(t *testing.T, contentType, body, want string) {
	t.Helper()
	for cut := range min(len(body), 300) {
		if got := methodsIn(contentType, body, cut); strings.Join(got, " ") != want {
			t.Errorf("%s: %.300q, cut at %d, names %q and not %q", contentType, body, cut, got, want)
			return
		}
	}
}

func TestAMethodIsFoundHoweverABodyIsWrittenAndCut(t *testing.T) {
	const printable = "\r\nContent-Transfer-Encoding: Quoted-Printable"
	for _, c := range []struct{ contentType, body, want string }{
		{"", "_method=delete", "DELETE"},
		{"", `{"a": 1, "\u005fmethod" : "Put"}`, "PUT"},
		{asForm, "a=%&%5fmethod=P%55T&b=1", "PUT"},
		{asForm, "+.method=GET;_method[0]=PATCH&[_method]=+put&_method%00a=HEAD", "GET PATCH PUT HEAD"},
		{asForm + "; charset=Shift_JIS", "_method=PUT", "PUT"},
		{asForm + "; charset=ibm037", "\x6d\x94", anyMethod},
		{asJSON + "; charset=utf-7", `{"+AF8-method":"DELETE"}`, anyMethod},
		{asJSON, "\ufeff" + `{"a":["\\",{"b":"\"}"}],"_method":["\n\u0044ELETE"],"c":"PUT"}`, "DELETE"},
		{asJSON, `{/*"*/"_method"/*a*/:"DELETE"}`, "DELETE"},
		{asJSON, `{_method:'DELETE'}`, "DELETE"},
		{asParts, part("name=a", "PUT") + part("name=\"_me\\thod\"\r\nContent-Type: text/plain", "DELETE") + part("name=c", "GET"), "DELETE"},
		{asParts, part("name\u00a0=\u2003\"_method\"", "DELETE"), "DELETE"},
		{"multipart/form-data; boundary=*****", "--*****\r\nContent-Disposition: form-data; name=a\r\n\r\n--:" + strings.Repeat("x", 5000) + "\n\n" + strings.Repeat("y", 200), ""},
		{asParts + "{x", part("name=_method", "DELETE"), "DELETE"},
		{asParts + "/x", part("name=_method", "DELETE"), "DELETE"},
		{asParts, part(`name*0="_me"; name*1="thod"`, "DELETE"), "DELETE"},
		{asParts, part(`name*=utf-8''%5Fmethod`, "DELETE"), "DELETE"},
		{asParts, part("name=\"_me\r\nthod\"", "DELETE"), "DELETE"},
		{asParts, part("name=_method"+printable, "=44EL=\r\nETE") + "--b--", "DELETE"},
		{asParts, part("name=_method"+printable, strings.Repeat("=\r\n", 100)+"DELETE"), anyMethod},
		{asParts, part("name=_method\r\nContent-Transfer-Encoding: base64", "UEFU\r\nQ0g="), "PATCH"},
		{asParts, part("name=_method\r\nContent-Type: text/plain; charset=utf-16", "\xff\xfeP\x00U\x00T\x00"), "PUT"},
		{asParts, part(strings.Repeat(" ", longestPartHead)+"name=_method", "PUT"), "PUT"},
		{asParts, part("a=b\n\n; name=_method", "PUT"), "PUT"},
		{asParts, strings.ReplaceAll(part("name=_method", "PUT")+part("name=a", "GET"), "\r", ""), "PUT"},
		{asParts, "--b\r\n\r\nContent-ID: _method\r\n\r\nPUT\r\n--b--", "PUT"},
		{"multipart/form-data; boundary=a; boundary=b", part("name=_method", "PUT"), "PUT"},
		{"multipart/form-data", "_method=PUT", "PUT"},
	} {
		wantMethods(t, c.contentType, c.body, c.want)
	}
}

func TestAMethodIsFoundInWideCharsets(t *testing.T) {
	for charset, e := range map[string]encoding.Encoding{
		"utf-16le": unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), "UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
		"utf-32le": utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM), "utf-32": utf32.UTF32(utf32.BigEndian, utf32.UseBOM),
		"utf-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
	} {
		// A byte of U+2200 is a quote.
		body, _ := e.NewEncoder().String(`{"a":"∀","b":"\",\"_method\":\"PUT","_method":"DELETE"}`)
		wantMethods(t, asJSON+"; charset="+charset, body, "DELETE")
		wantMethods(t, asJSON, body, "DELETE")
		body, _ = e.NewEncoder().String("∀∀=1&_method=DELETE")
		wantMethods(t, asForm+"; charset="+charset, body, "DELETE")
	}
}

func TestAMentionOfAMethodIsNoField(t *testing.T) {
	for contentType, bodies := range map[string][]string{
		asForm: {"payment_method=delete&method=PUT", "_method=post&then=DELETE", "_method=deleted", "_token=a&url=/cart?_method=DELETE", "a=%26_method%3DDELETE", "hook[_method]=PUT"},
		asJSON + `; charset="UTF-8"`: {
			`{"url":"https://shop.example/cart?a&_method=DELETE&b"}`, `{"hook":{"_method":"PUT"}}`, `[{"_method":"PUT"}]`,
			`{"a":"_method","PUT":["_method","PUT"]}`, `{"a":"\",\"_method\":\"PUT"}`, `{"_method":null,"a":"PUT"}`,
		},
		asParts: {
			part(`name=f; filename="a.js"`, `if (req?.method === "DELETE") x("&_method=PUT&")`),
			part(`name=f; filename="a.eml"`, strings.Replace(part("name=_method", "PUT"), "--b", "--c", 1)),
			part(`name="hook[_method]"`, "PUT") + part("name=payment_method", "PUT") + part("name=f; filename*=utf-8''a", "PUT"),
		},
	} {
		for _, body := range bodies {
			wantMethods(t, contentType, body, "")
		}
	}
}

// FuzzMethodFinder holds the finder to the standard parsers: it finds all that they do, and nothing in the values that they write.
func FuzzMethodFinder(f *testing.F) {
	f.Add("a=1&_method=put", uint(3))
	f.Add(`{"a":["\\"],"_method":"PUT"}`, uint(9))
	f.Add(part("name=a", "1")+part("name=_method\r\nContent-Transfer-Encoding: quoted-printable", "=50UT")+"--b--", uint(70))
	f.Fuzz(func(t *testing.T, body string, at uint) {
		cut := int(at % uint(len(body)+1))
		wantFound := func(contentType string, values ...string) {
			for _, value := range values {
				if method := strings.ToUpper(value); len(method) == len(value) && slices.Contains(overrides, method) && !slices.Contains(methodsIn(contentType, body, cut), method) {
					t.Errorf("%s: %s was missed", contentType, method)
				}
			}
		}
		query, _ := url.ParseQuery(body)
		wantFound(asForm, query["_method"]...)
		var object map[string]any
		if json.Unmarshal([]byte(body), &object) == nil {
			value, _ := object["_method"].(string)
			wantFound(asJSON, value)
		}
		if form, err := multipart.NewReader(strings.NewReader(body), "b").ReadForm(1 << 20); err == nil {
			wantFound(asParts, form.Value["_method"]...)
		}

		inJSON, _ := json.Marshal(map[string]string{"a": body})
		var inParts bytes.Buffer
		w := multipart.NewWriter(&inParts)
		w.WriteField("a", body)
		w.Close()
		for contentType, wrapped := range map[string]string{asForm: "a=" + url.QueryEscape(body), asJSON: string(inJSON), w.FormDataContentType(): inParts.String()} {
			if got := methodsIn(contentType, wrapped, cut); len(got) > 0 {
				t.Errorf("%s: a value names %q", contentType, got)
			}
		}
	})
}
