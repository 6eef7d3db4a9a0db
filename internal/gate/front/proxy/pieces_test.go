package proxy

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"testing"
)

func TestAStreamHasALargePieceOnlyWhileItIsBusyAndOneIsLeft(t *testing.T) {
	burst := make([]byte, 3*smallPiece)
	for supply, want := range [][]int{{0, 0, 0, 0, 0}, {0, 1, 1, 0}} {
		c := make(copier, supply)
		var held []int // at each write
		n, err := c.copy(
			writerFunc(func(p []byte) (int, error) { held = append(held, len(c)); return len(p), nil }),
			io.MultiReader(bytes.NewReader(burst), bytes.NewReader(burst[:1]), bytes.NewReader(burst[:1])))
		if err != nil || n != int64(len(burst)+2) || !slices.Equal(held, want) || len(c) > 0 {
			t.Errorf("with %d large pieces, it copied %d bytes, held %v and kept %d: %v", supply, n, held, len(c), err)
		}
	}
}

func TestAWebSocketCarriesLongMessagesBothWays(t *testing.T) {
	sent := make([]byte, 1<<20)
	rand.Read(sent)
	eachWay(t, func(w http.ResponseWriter, _ *http.Request) {
		api, buffered, _ := http.NewResponseController(w).Hijack()
		defer api.Close()
		io.WriteString(api, switched)
		io.CopyN(api, buffered, int64(len(sent)))
	}, func(s *site) {
		c := s.dial()
		c.begin("GET / HTTP/1.1\r\nHost: g\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		go c.Write(sent)
		if got, err := io.ReadAll(c.in); !bytes.Equal(got, sent) {
			s.Errorf("the echo of %d bytes differs: %v", len(got), err)
		}
	})
}
