package reply

import (
	"encoding/base64"
	"net/http"
	"testing"

	"github.com/tollgate/tollgate/api/batch"
)

func TestAnUpstreamGetsNoKeyThatItCouldTakeForAnother(t *testing.T) {
	basic := func(plain string) string { return "Basic " + base64.StdEncoding.EncodeToString([]byte(plain)) }
	for value, passes := range map[string]bool{
		"Bearer key": true, "Bearer  a:b": true, basic("key:"): true, basic("a key:password"): true, "Digest a b": true,
		"Bearer STOLEN x": false, "bearer STOLEN\u00a0x": false, basic("STOLEN:x:"): false,
		// A gate finds no key in these, and so allows the call by the key in another header. A lenient server finds one.
		"Bearer\tSTOLEN": false, "bearer\xa0STOLEN": false, "Basic\tU1RPTEVOOg==": false, "Basic U1RPTEVOOg": false, "Basic U1RP TEVOOg==": false,
		"Bearer": true, "Bearer-Of news": true, basic(":password"): true, "": true,
	} {
		h := http.Header{"Authorization": {value}}
		if SetIdentity(h, new(batch.Answer)); (h.Get("Authorization") == value) != passes {
			t.Errorf("of %q, the upstream got %v", value, h)
		}
	}
}
