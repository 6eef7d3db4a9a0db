package adminclient

import (
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

const (
	// prodAfter is longer than a batch usually takes.
	prodAfter = 2 * time.Second
	// maxProds and batchesAhead together are fewer than the requests that a keeper reads ahead.
	maxProds = 16
)

// A proddedStream sends a request with no keys whenever an answer is late. Go's reverse proxy holds
// back the end of an answer, and so a refusal, until it has read more of the request.
type proddedStream struct {
	stream *connect.BidiStreamForClient[tollgatev1.ImportRequest, tollgatev1.ImportResponse]
	cancel func() // ends the stream
	id     string // of the import

	sent, answered int
	prods          []int // the numbers of those that have no answer yet
}

func (s *proddedStream) send(r *tollgatev1.ImportRequest) {
	s.sent++
	s.stream.Send(r) // if it fails, Receive says why
}

// receive returns the next answer that is not to a prod.
func (s *proddedStream) receive() (*tollgatev1.ImportResponse, error) {
	for {
		answer, err := s.awaitAnswer()
		if errors.Is(err, io.EOF) {
			err = errors.New("the keeper ended the import early")
		}
		if s.answered++; err != nil || !slices.Contains(s.prods, s.answered) {
			return answer, err
		}
		s.prods = s.prods[1:]
	}
}

func (s *proddedStream) awaitAnswer() (answer *tollgatev1.ImportResponse, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if answer, err = s.stream.Receive(); err != nil {
			s.cancel() // in case a prod is waiting for room
		}
	}()
	for {
		select {
		case <-done:
			return answer, err
		case <-time.After(prodAfter):
			if len(s.prods) < maxProds {
				s.send(&tollgatev1.ImportRequest{Id: s.id})
				s.prods = append(s.prods, s.sent)
			}
		}
	}
}
