package proxy

import (
	"context"
	"errors"
	"os"
	"time"
)

// watchAfter is how long an upstream may work for a caller who has gone.
const watchAfter = 100 * time.Millisecond

var (
	longAgo       = time.Unix(1, 0)
	errCallerLeft = errors.New("the caller has hung up")
	errLongHead   = errors.New("the answer has over 10 MiB of headers")
)

// A watch reads a link's answer, and closes the link if the caller hangs up meanwhile.
// That takes a goroutine, so it begins only once the answer is slow.
type watch struct {
	link   *link
	caller *caller
	left   chan bool   // from that goroutine, or nil
	spare  func() bool // with left: it stops the link from being closed with the caller's socket, unless it has been

	held *message // if not nil, it is sent to the caller before each read
	room int      // if not zero, how much more may be read
}

func (w *watch) limit(room int) { w.room = room }

func (w *watch) begin(c *caller) {
	w.caller = c
	w.link.SetReadDeadline(time.Now().Add(watchAfter))
}

func (w *watch) Read(p []byte) (int, error) {
	if w.held != nil {
		if err := w.caller.send(w.held); err != nil {
			return 0, err
		}
	}
	n, err := w.read(p)
	if w.room > 0 {
		if n >= w.room {
			return 0, errLongHead
		}
		w.room -= n
	}
	return n, err
}

func (w *watch) read(p []byte) (int, error) {
	n, err := w.link.Read(p)
	if err == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	} else if n > 0 {
		return n, nil
	}
	w.link.SetReadDeadline(time.Time{})
	w.caller.SetReadDeadline(time.Time{})
	w.left = make(chan bool, 1)
	link := w.link.socket
	w.spare = context.AfterFunc(w.caller.socket.open, func() { link.Close() })
	go func() {
		err := w.caller.awaitEnd()
		left := err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
		if left {
			w.link.socket.Close()
		}
		w.left <- left
	}()
	return w.link.Read(p)
}

// end reports whether the caller has hung up.
func (w *watch) end() (left bool) {
	if w.left != nil {
		w.caller.SetReadDeadline(longAgo)
		spared := w.spare()
		left = <-w.left || !spared
	}
	*w = watch{link: w.link}
	return left
}
