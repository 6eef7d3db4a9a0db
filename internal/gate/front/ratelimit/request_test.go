package ratelimit

import (
	"testing"

	rlsv3 "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

func FuzzARequestIsReadAsTheGeneratedCodeReadsIt(f *testing.F) {
	seed := new(rlsv3.RateLimitRequest)
	const text = `{"domain": "d", "hitsAddend": 3, "descriptors": [
		{"entries": [{"key": "a", "value": "b"}, {"key": "c"}]}, {"hitsAddend": 0}, {"limit": {"requestsPerUnit": 9, "unit": "HOUR"}}]}`
	if err := protojson.Unmarshal([]byte(text), seed); err != nil {
		f.Fatal(err)
	}
	whole, _ := proto.Marshal(seed)
	for i := range whole {
		f.Add(whole[:i+1])
	}
	var got request // it is reused, as a gate's is
	f.Fuzz(func(t *testing.T, msg []byte) {
		want := new(rlsv3.RateLimitRequest)
		if got.read(msg); proto.Unmarshal(msg, want) != nil {
			return
		}
		msg, _ = proto.Marshal(want) // with no message in two parts, which Envoy never sends
		if err := got.read(msg); err != nil {
			if proto.Equal(want, seed) {
				t.Fatal(err)
			}
			return
		}
		if string(got.Domain) != want.Domain || len(got.Descriptors) != len(want.Descriptors) {
			t.Fatalf("%v was read as %q, with %d descriptors", want, got.Domain, len(got.Descriptors))
		}
		for i, w := range want.Descriptors {
			d, hits := got.Descriptors[i], uint64(max(want.HitsAddend, 1))
			if w.HitsAddend != nil {
				hits = w.HitsAddend.Value
			}
			same := d.Hits == hits && len(d.Entries) == len(w.Entries) && int(d.OwnUnit) == int(w.Limit.GetUnit()) && (w.Limit == nil || d.Units == w.Limit.RequestsPerUnit)
			for j := 0; same && j < len(w.Entries); j++ {
				same = string(d.Entries[j].Key) == w.Entries[j].Key && string(d.Entries[j].Value) == w.Entries[j].Value
			}
			if !same {
				t.Fatalf("%v was read as %q, with %d hits", w, d.Entries, d.Hits)
			}
		}
	})
}
