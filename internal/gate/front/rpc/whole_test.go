package rpc

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/net/http2"
)

func TestEachCallGetsItsOwnAnswerHoweverItCame(t *testing.T) {
	for _, taken := range []int64{0, maxCalls} { // with no place, a call cannot be held
		s, address := up(t)
		must(t, s.places.Acquire(t.Context(), taken))
		calls, want := newScript(), map[uint32]string{}
		calls.WriteWindowUpdate(0, 1<<30)
		for id := uint32(1); id < 2*maxConnCalls; id += 2 {
			method := []string{"/t/Once", "/t/Once", "/t/Once", "/t/Other"}[rand.IntN(4)]
			msg := prefixed(fmt.Append(nil, []string{"", "wait"}[rand.IntN(2)], id, strings.Repeat("x", rand.IntN(900))))
			if cut := rand.IntN(4 * len(msg)); cut < len(msg) && taken == 0 { // or it would be shed
				calls.call(id, method, msg[:cut], false).WriteData(id, true, msg[cut:])
			} else {
				calls.call(id, method, msg, true)
			}
			if want[id] = ""; method == "/t/Once" {
				want[id] = string(msg)
			}
		}
		frames, got := http2.NewFramer(nil, calls.play(t, address)), map[uint32]string{}
		for len(want) > 0 {
			f, err := frames.ReadFrame()
			must(t, err)
			id := f.Header().StreamID
			if data, ok := f.(*http2.DataFrame); ok {
				got[id] += string(data.Data())
			} else if h, ok := f.(*http2.HeadersFrame); ok && h.StreamEnded() {
				if sent, open := want[id]; !open || got[id] != sent {
					t.Fatalf("call %d sent %.20q, and got %.20q", id, sent, got[id])
				}
				delete(want, id)
			}
		}
		s.places.Release(taken)
	}
}

// A block that changes the table can mean something else when it comes again, so only others may be passed over.
func FuzzARepeatedBlockSaysWhatDecodingItWould(f *testing.F) {
	const path, older = "\x44\x07/t/", "\xbf" // :path joins the table; the table's second field
	f.Add([]byte(path+"Once"+path+"Echo"), []byte(path+"Once"+older))
	f.Add([]byte(path+"Once"+path+"Echo"), []byte("\x83\x04\x07/t/Once\x0f\x10\x10application/grpc\x00\x0cgrpc-timeout\x021S"))
	methods := newServer().methods
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var quick, plain headers
		quick.init(methods)
		plain.init(methods)
		for i, block := range [][]byte{first, second, second, second, first, first, second} {
			plain.start(false)
			got, want := quick.decodeWhole(block), plain.decode(block, true)
			if got != want || quick.head != plain.head {
				t.Fatalf("block %d gave %+v, %v, and not %+v, %v", i, quick.head, got, plain.head, want)
			} else if want != nil {
				return
			}
		}
	})
}
