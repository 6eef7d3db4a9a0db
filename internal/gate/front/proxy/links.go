package proxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

const (
	dialTimeout  = 30 * time.Second
	maxIdleLinks = 1024
	linkBuffer   = 8 << 10

	// No usual server closes a connection that has been idle for as little as warmFor. The least that they can be set to is a second.
	warmFor = 500 * time.Millisecond
	// If the upstream does close one, it is not relied on again for waryFor.
	waryFor = 10 * time.Second
	// resetWithin is about how long an upstream that has closed a link gets to reject the call that crossed its close.
	resetWithin = time.Second
)

// links are the fast path's connections to the upstream.
//
// A call is sent again only if the upstream cannot have seen it (link.missed). So one that arrives just as the
// upstream closes an idle connection is lost. To keep that rare, no link is shared while the upstream closes warm ones.
// And a call takes only a link that is warm.
// See journal/decisions/fast-proxy.md.
type links struct {
	address string
	host    []byte // for the header
	tls     *tls.Config

	drainage drainage

	mu       sync.Mutex // guards the rest
	idle     []*link    // with the one that was used longest ago first
	letDown  time.Time  // when the upstream was last found to have closed a warm link
	sweeping bool       // a sweep is due
	closed   bool
}

func newLinks(upstream *url.URL) *links {
	host, _ := httpguts.PunycodeHostPort(upstream.Host) // if it is no name, every dial fails
	ascii := url.URL{Host: host}
	ls := &links{host: []byte(host), address: net.JoinHostPort(ascii.Hostname(), cmp.Or(ascii.Port(), upstream.Scheme))}
	if host == "" {
		ls.address = ""
	}
	if upstream.Scheme == "https" {
		ls.tls = &tls.Config{ServerName: ascii.Hostname(), NextProtos: []string{"http/1.1"}, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	}
	return ls
}

// A link carries one call at a time.
type link struct {
	net.Conn               // over any TLS
	socket   net.Conn      // can be closed without a wait
	in       *bufio.Reader // reads through watch
	watch    watch

	idleSince time.Time // zero if this is its first call
	warm      bool      // when this call took it
}

// take returns an idle link for a call, or nil.
func (ls *links) take() *link {
	for {
		l := ls.pop()
		switch {
		case l == nil:
			return nil
		case !l.warm: // a new one takes its place
			l.socket.Close()
			return nil
		case socket.Untouched(l.socket):
			return l
		}
		ls.lose(l)
	}
}

func (ls *links) pop() *link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	last := len(ls.idle) - 1
	if last < 0 || ls.wary() {
		return nil
	}
	l := ls.idle[last]
	ls.idle = slices.Delete(ls.idle, last, last+1)
	l.warm = time.Since(l.idleSince) < warmFor
	return l
}

// wary needs mu to be held.
func (ls *links) wary() bool { return !ls.letDown.IsZero() && time.Since(ls.letDown) < waryFor }

// lose closes a link that the upstream has ended or spoilt without notice.
func (ls *links) lose(l *link) {
	l.socket.Close()
	if l.warm {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		ls.letDown = time.Now()
	}
}

// put takes back a link whose answer has been read to its end.
func (ls *links) put(l *link) {
	spent := l.hasUnread()
	ls.mu.Lock()
	unwanted := ls.closed || len(ls.idle) == maxIdleLinks || ls.wary()
	if spent || unwanted {
		ls.mu.Unlock()
		l.socket.Close()
		return
	}
	defer ls.mu.Unlock()
	l.idleSince = time.Now()
	ls.idle = append(ls.idle, l)
	if !ls.sweeping {
		ls.sweeping = true
		time.AfterFunc(warmFor, ls.sweep)
	}
}

// sweep closes the idle links that no call will take.
func (ls *links) sweep() {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.idle = slices.DeleteFunc(ls.idle, func(l *link) bool {
		if time.Since(l.idleSince) < warmFor && !ls.closed {
			return false
		}
		l.socket.Close()
		return true
	})
	if ls.sweeping = len(ls.idle) > 0; ls.sweeping {
		time.AfterFunc(warmFor, ls.sweep)
	}
}

func (ls *links) close() {
	ls.mu.Lock()
	ls.closed = true
	ls.mu.Unlock()
	ls.sweep()
}

func (ls *links) dial() (*link, error) {
	conn, socket, err := ls.connect(context.Background())
	if err != nil {
		return nil, err
	}
	return newLink(conn, socket), nil
}

// connect returns a connection over any TLS, and its socket. That is reset when it is closed, so that it does not hold a port for a minute more.
func (ls *links) connect(ctx context.Context) (conn, bare net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c, err := new(net.Dialer).DialContext(ctx, "tcp", ls.address)
	if err != nil {
		return nil, nil, err
	}
	resetOnClose(c, true)
	bare = socket.Quiet(c)
	if ls.tls == nil {
		return bare, bare, nil
	}
	secure := tls.Client(bare, ls.tls)
	if err := secure.HandshakeContext(ctx); err != nil {
		c.Close()
		return nil, nil, err
	}
	return secure, bare, nil
}

func newLink(conn, socket net.Conn) *link {
	l := &link{Conn: conn, socket: socket}
	l.watch.link = l
	l.in = bufio.NewReaderSize(&l.watch, linkBuffer)
	return l
}

// hasUnread reports whether the upstream sent more than its answer, which the next call would take for its own.
func (l *link) hasUnread() bool {
	if l.Conn == l.socket || l.in.Buffered() > 0 {
		return l.in.Buffered() > 0
	}
	l.SetReadDeadline(longAgo) // TLS then gives only what it holds
	_, err := l.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// missed reports whether the upstream had closed a link before any of a call reached it, given the error that came in place
// of an answer. The packet that closes a connection acknowledges all that had come by then. A reset alone shows nothing.
// But one must follow, or the upstream may have closed only its own half, and still be reading.
func (l *link) missed(size int, err error) bool {
	if l.idleSince.IsZero() || err != io.EOF {
		return false
	}
	for pause := 100 * time.Microsecond; pause < resetWithin; pause *= 2 {
		reset := socket.WasReset(l.socket) // first, since nothing is acknowledged after it
		if socket.Unacknowledged(l.socket) < size {
			return false
		} else if reset {
			return true
		}
		time.Sleep(pause)
	}
	return false
}
