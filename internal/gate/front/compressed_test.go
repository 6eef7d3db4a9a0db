package front_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// runFormsMethod is an API that inflates a body if need be, and takes its method from the form in it.
func runFormsMethod(w http.ResponseWriter, r *http.Request) {
	var body io.Reader = r.Body
	if r.Header.Get("Content-Encoding") == "gzip" {
		inflated, err := gzip.NewReader(body)
		if err != nil {
			return
		}
		body = inflated
	}
	text, _ := io.ReadAll(body)
	form, _ := url.ParseQuery(string(text))
	io.WriteString(w, "ran "+form.Get("_method"))
}

func TestAMethodInACompressedBodyDoesNotPassAForbid(t *testing.T) {
	t.Parallel()
	knownbug.WithControl(t, func(t *testing.T, compressed bool) {
		if t.Parallel(); compressed && knownbug.Shows(t, "method-in-a-body", "the API ran a DELETE that is forbidden") {
			return
		}
		s := before(t, runFormsMethod, nil)
		s.apply(forbid("no-deletes", `action == Action::"DELETE"`))
		time.Sleep(2 * time.Second) // the bound on a change
		post := func() (status int, said string) {
			form := strings.Repeat("a", 1000) + "=1&_method=DELETE" // so long that it is not stored as it is
			header := http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/x-www-form-urlencoded"}}
			if compressed {
				var packed bytes.Buffer
				packer := gzip.NewWriter(&packed)
				io.WriteString(packer, form)
				packer.Close()
				form, header["Content-Encoding"] = packed.String(), []string{"gzip"}
			}
			r, _ := http.NewRequest("POST", "http://"+s.gate.Proxy.Listen, strings.NewReader(form))
			r.Header = header
			got, err := web.Do(r)
			if err != nil {
				t.Fatal(err)
			}
			defer got.Body.Close()
			text, _ := io.ReadAll(got.Body)
			return got.StatusCode, string(text)
		}
		status, said := post()
		for deadline := time.Now().Add(time.Minute); status == http.StatusServiceUnavailable && time.Now().Before(deadline); status, said = post() {
			time.Sleep(100 * time.Millisecond) // a busy machine has cost the gate its lease
		}
		if said == "ran DELETE" {
			t.Error("the API ran a DELETE that is forbidden")
		} else if status != http.StatusForbidden {
			t.Errorf("it got %d, %q", status, said)
		}
	})
}
