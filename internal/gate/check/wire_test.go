package check

import (
	"bytes"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/policy"
)

// readBothWays fails unless the short cut, if it takes a call, reads it as package batch does.
func readBothWays(t rapid.TB, msg []byte, trustFacts bool) (usual bool) {
	var short, long Call
	short.ReadUsual(batch.AppendCall(nil, &fullCall), true) // none of this may show in the next
	id, size := short.ReadUsual(msg, trustFacts)
	if size == 0 {
		return false
	}
	var w batch.Call
	rest, err := batch.NextCall(msg, &w)
	long.Attrs = []policy.Attr{}
	long.Take(&w, trustFacts)
	if err != nil || w.Action != batch.Decide {
		t.Fatalf("%x was taken as usual, and has the action %d and the error %v", msg, w.Action, err)
	}
	if id != w.ID || size != len(msg)-len(rest) || !reflect.DeepEqual(short, long) {
		t.Fatalf("%x: got call %d of %d bytes, %+v; want %d of %d, %+v", msg, id, size, short, w.ID, len(msg)-len(rest), long)
	}
	return true
}

var fullCall = batch.Call{
	ID: 1 << 40, Key: bytes.Repeat([]byte("jwt."), 200), Method: []byte("POST"), URI: []byte("/v1/charges"), Host: []byte("api.example.com"),
	IP: netip.MustParseAddr("2001:db8::1"), Session: []byte("tgs_0"), MinVersion: 300, MaxWait: time.Second, Amount: 5, HasAmount: true, Cost: 300, HasCost: true,
	Attrs:       []batch.Attr{{Name: []byte("currency"), Value: []byte("usd")}, {Name: []byte("empty")}},
	Traceparent: []byte("00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"),
}

var plainCall = batch.Call{ID: 1, Key: []byte(testKey), Method: []byte("GET"), URI: []byte("/"), IP: netip.MustParseAddr("192.0.2.1")}

func TestAUsualCallIsReadAsAnyOtherWhateverByteIsChanged(t *testing.T) {
	shortKey := fullCall
	shortKey.Key = []byte(testKey)
	for _, c := range []*batch.Call{&plainCall, &shortKey, &fullCall} {
		msg := batch.AppendCall(batch.AppendCall(nil, c), &plainCall)
		if !readBothWays(t, msg, true) || !readBothWays(t, msg, false) {
			t.Errorf("%+v did not take the short cut", c)
		}
		for at := range min(len(msg), 300) {
			readBothWays(t, msg[:at], true)
			changed := slices.Clone(msg)
			for b := range 256 {
				changed[at] = byte(b)
				readBothWays(t, changed, true)
			}
		}
	}
}

func FuzzReadUsual(f *testing.F) {
	for _, c := range []*batch.Call{&plainCall, &fullCall, {Action: batch.EndSession}, {BadCredential: true, Amount: -1, HasAmount: true, MaxWait: -1}, {HasCost: true}, {HasCost: true, Cost: -1}, {HasCost: true, Cost: 1<<32 + 1}} {
		f.Add(batch.AppendCall(nil, c), true)
	}
	f.Fuzz(func(t *testing.T, msg []byte, trustFacts bool) { readBothWays(t, msg, trustFacts) })
}

func TestAnAllowIsWrittenAsAnyOtherAnswer(t *testing.T) {
	number := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{0, 127, 128, math.MaxUint64}))
	name := rapid.Map(rapid.SampledFrom([]int{3, 20, shortName, shortName, 0, shortName + 1, 300}), func(n int) []byte {
		return bytes.Repeat([]byte("abc"), n)[:n]
	})
	window := rapid.Custom(func(t *rapid.T) batch.Window {
		w := rapid.Make[batch.Window]().Draw(t, "fields") // so that one which is added is drawn too
		w.Name, w.Limit, w.Remaining = name.Draw(t, "name"), number.Draw(t, "limit"), number.Draw(t, "remaining")
		return w
	})
	rapid.Check(t, func(t *rapid.T) {
		a := Answer{Windows: slices.Repeat(rapid.SliceOfN(window, 0, 2).Draw(t, "windows"), rapid.SampledFrom([]int{1, 4, 50, 200}).Draw(t, "times"))}
		a.Reason, a.Version, a.Tenant = policy.Allowed, number.Draw(t, "version"), string(name.Draw(t, "tenant"))
		a.HasSession, a.SessionID = rapid.Bool().Draw(t, "session"), rapid.Make[policy.SessionID]().Draw(t, "its id")
		public := batch.Answer{ID: number.Draw(t, "id")}
		a.Public(&public)
		before := bytes.Repeat([]byte{0xff}, rapid.IntRange(3, 600).Draw(t, "room"))[:3]
		want := batch.AppendAnswer(slices.Clone(before), &public)
		if got := a.AppendTo(before, public.ID, new(batch.Answer)); !bytes.Equal(got, want) {
			t.Fatalf("got %x; want %x", got, want)
		}
	})
}
