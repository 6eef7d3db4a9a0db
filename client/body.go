package client

import (
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// A body of up to aheadBytes is read ahead of a slow handler, in at most aheadReads reads.
	aheadBytes, aheadReads = 64 << 10, 64
	// arrivedWithin is ample to read what has already come.
	arrivedWithin = 50 * time.Millisecond
)

// A watchedBody gives the handler nothing that comes after the call was cut, and all of a short body that came before.
// Only a read tells when bytes came, so it reads ahead of a handler that is not reading.
type watchedBody struct {
	io.ReadCloser
	call     *openCall
	isStream bool // its length is unknown

	reading      sync.Mutex // is held during each Read, and guards the rest
	mayReadAhead bool
	ahead        chan piece // nil unless it has the next bytes
	piece                   // what the handler has yet to get of the last one
}

// A piece is the outcome of a read.
type piece struct {
	bytes []byte
	err   error
}

func watchBody(r *http.Request, call *openCall) *watchedBody {
	awaitsContinue := r.Header.Get("Expect") != "" // which a read would send, in the handler's place
	return &watchedBody{ReadCloser: r.Body, call: call, isStream: r.ContentLength < 0, mayReadAhead: r.ContentLength <= aheadBytes && !awaitsContinue}
}

// readAhead begins once at most, and returns when it has what has come. The body may be nil.
func (b *watchedBody) readAhead() {
	ahead := b.takeOver()
	if ahead == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer close(ahead)
		room := make([]byte, aheadBytes+1) // the last byte is for a read that finds the end
		for range aheadReads {
			n, err := b.call.read(b.ReadCloser, room)
			ahead <- piece{room[:n], err}
			if room = room[n:]; err != nil || len(room) == 0 {
				return
			}
		}
	}()
	select {
	case <-done:
	case <-time.After(arrivedWithin):
	}
}

// takeOver returns the channel from which the handler will read, or nil if the body is not to be read ahead now.
func (b *watchedBody) takeOver() chan<- piece {
	if b == nil || !b.reading.TryLock() {
		return nil
	}
	defer b.reading.Unlock()
	if !b.mayReadAhead {
		return nil
	}
	b.mayReadAhead, b.ahead = false, make(chan piece, aheadReads)
	return b.ahead
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.reading.Lock()
	defer b.reading.Unlock()
	if b.isStream { // its handler may set a deadline for each read, which one of ours would meet
		b.mayReadAhead = false
	}
	for len(b.bytes) == 0 && b.err == nil && b.ahead != nil {
		var more bool
		if b.piece, more = <-b.ahead; !more {
			b.ahead = nil
		}
	}
	if len(b.bytes) > 0 {
		n := copy(p, b.bytes)
		b.bytes = b.bytes[n:]
		return n, nil
	}
	n, err := 0, b.err
	if err == nil {
		n, err = b.call.read(b.ReadCloser, p)
	}
	if b.err = nil; err == io.EOF { // after another error, a handler may move its deadline and try again
		b.err, b.mayReadAhead = err, false
	}
	return n, err
}
