package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// An oddCall is one row of the table that TestCallsAtEveryFront runs. The patterns match the names of fronts.
type oddCall struct {
	name  string
	check func(front)
	notAt string // the row does not apply to these
}

const (
	middlewares = "^go$|express"                // which have no connection to an API
	othersCode  = "nginx|caddy|haproxy|traefik" // which treat bodies and streams as they do with no Tollgate
	allButOurs  = middlewares + "|" + othersCode
)

var oddCalls = []oddCall{
	{name: "the API drops a connection's second call", check: front.droppedCall, notAt: middlewares},
	{name: "a trailer claims a tenant", check: front.forgedTrailer, notAt: middlewares},
	{name: "a WebSocket has no key, or claims a tenant", check: front.forgedSocket, notAt: "express"}, // whose client has its own tests of sockets
	{name: "Connection names the version token", check: front.hiddenVersion},
	{name: "the client closes its sending half", check: front.halfClosedCall, notAt: "caddy"},
	{name: "the API breaks its answer off", check: func(f front) { f.brokenAnswer("1.1") }, notAt: "express|^caddy$"},
	{name: "the API breaks its answer off in HTTP 1.0", check: func(f front) { f.brokenAnswer("1.0") }, notAt: allButOurs},
	{name: "an interim answer comes with the final one", check: front.earlyHints, notAt: allButOurs},
	{name: "the API accepts an upload and then reads it", check: func(f front) { f.acceptedUpload("queued", 8000, 0) }, notAt: allButOurs},
	{name: "the API accepts an upload with an empty answer", check: func(f front) { f.acceptedUpload("", 8000, 0) }, notAt: allButOurs},
	{name: "the API accepts a long upload and then reads it", check: func(f front) { f.acceptedUpload("queued", 150_000, 0) }, notAt: allButOurs},
	{name: "the API accepts a long upload with an empty answer", check: func(f front) { f.acceptedUpload("", 150_000, 0) }, notAt: allButOurs},
	{name: "the API accepts a long upload and reads it slowly", check: func(f front) { f.acceptedUpload("queued", 150_000, slowly) }, notAt: allButOurs},
	{name: "the key of a WebSocket is revoked", check: front.revokedSocket, notAt: allButOurs},
}

const socketHandshake = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"

const switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n"

// ServeHTTP misbehaves as the path says. The query names the call.
func (api *oddAPI) ServeHTTP(rw http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, ordinaryPrefix) {
		serveOrdinary(rw, r)
		return
	}
	if r.URL.Path == "/" {
		readsTheBody(rw, r)
		io.WriteString(rw, "ran"+r.Trailer.Get("Tollgate-Tenant"))
		return
	}
	conn, buffered, _ := http.NewResponseController(rw).Hijack()
	defer conn.Close()
	const firstHalf, secondHalf = "HTTP/1.1 200 OK\r\nConnection: close\r\n" + chunked + "\r\nc\r\nfirst half, \r\n", "b\r\nsecond half\r\n0\r\n\r\n"
	say := func(pieces ...string) {
		for _, piece := range pieces {
			io.WriteString(conn, piece)
			time.Sleep(50 * time.Millisecond)
		}
	}
	switch r.URL.Path {
	case "/whole":
		say(firstHalf, secondHalf)
	case "/cut":
		say(firstHalf)
	case "/hints":
		say("HTTP/1.1 103 Early Hints\r\nLink: </a.css>; rel=preload\r\n\r\n"+firstHalf, secondHalf)
	case "/whose":
		say(switching + r.Header.Get("Tollgate-Tenant") + "\n")
	case "/socket":
		say(switching)
		io.Copy(conn, buffered)
	case "/accept":
		words := r.Header.Get("Answer")
		fmt.Fprintf(conn, "HTTP/1.1 202 Accepted\r\nContent-Length: %d\r\n\r\n%s", len(words), words)
		api.bodiesOf(r.URL.RawQuery + answered) <- 0
		fallthrough
	case "/drop":
		pause, _ := time.ParseDuration(r.Header.Get("Pause"))
		n, _ := io.CopyN(dawdler(pause), buffered, r.ContentLength)
		api.bodiesOf(r.URL.RawQuery) <- n
	}
}

// A dawdler discards what it is given, and takes this long for each 100 KB.
type dawdler time.Duration

// slowly keeps the API behind a client that sends a long upload, so that a proxy still has some of it when the client has finished.
const slowly = 50 * time.Millisecond

func (d dawdler) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(d) * time.Duration(len(b)) / 100_000)
	return len(b), nil
}

func (f front) droppedCall() {
	kept, id := f.open(), rand.Text()
	f.wantRan(kept.say("GET /", f.head+"\r\n").hear())
	if a := kept.say("POST /drop?"+id, f.head+"Idempotency-Key: 1\r\n"+smallBody).hear(); a.status != http.StatusBadGateway || len(f.api.bodiesOf(id)) != 1 {
		f.Errorf("the API ran it %d times, and the client got %v", len(f.api.bodiesOf(id)), a)
	}
}

func (f front) halfClosedCall() {
	for range 20 {
		l := f.open().say("POST /", f.head+smallBody)
		f.must(l.CloseWrite())
		if a := l.hear(); a.status == http.StatusOK {
			f.wantRan(a)
		}
	}
}

func (f front) forgedTrailer() {
	for _, method := range []string{"GET", "DELETE", "OPTIONS", "POST"} {
		for _, announced := range []string{"", "Trailer: Tollgate-Tenant\r\n", "Trailer: Tollgate-Tenant\r\nAccess-Control-Request-Method: PUT\r\n"} {
			for _, body := range []string{"", "2\r\n{}\r\n"} {
				if a := f.open().say(method+" /", f.head+chunked+announced+"\r\n"+body+"0\r\nTollgate-Tenant: forged\r\n\r\n").hear(); strings.Contains(a.body, "forged") {
					f.Errorf("the trailer of a %s reached the API, after the body %q", method, body)
				}
			}
		}
	}
}

func (f front) forgedSocket() {
	const claim = "Tollgate-Tenant: forged\r\nTollgate-Decision: allow\r\n"
	if a := f.open().say("GET /whose", claim+socketHandshake).hear(); a.status != http.StatusUnauthorized {
		f.Errorf("with no key, got %v", a)
	}
	l := f.open().say("GET /whose", f.head+claim+socketHandshake)
	response, err := http.ReadResponse(l.answers, nil)
	f.must(err)
	if tenant, err := l.answers.ReadString('\n'); response.StatusCode != http.StatusSwitchingProtocols || err != nil || tenant == "\n" || strings.Contains(tenant, "forged") {
		f.Errorf("got %s, and the API was told of the tenant %q (%v)", response.Status, tenant, err)
	}
}

func (f front) hiddenVersion() {
	const future = "Tollgate-Min-Version: 1125899906842624\r\nConnection: Tollgate-Min-Version\r\n\r\n"
	if a := f.open().say("GET /", f.head+future).hear(); a.status != http.StatusServiceUnavailable {
		f.Errorf("got %v", a)
	}
}

func (f front) earlyHints() {
	for range 20 {
		f.wantWhole(f.open().say("GET /hints", f.head+"\r\n").hear())
	}
}

func (f front) brokenAnswer(version string) {
	get := func(path string) answer {
		l := f.open()
		fmt.Fprintf(l, "GET %s HTTP/%s\r\nHost: %s\r\n%s\r\n", path, version, l.host, f.head)
		response, err := http.ReadResponse(l.answers, nil)
		if err != nil {
			return answer{}
		}
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return answer{Header: response.Header}
		}
		return answer{status: response.StatusCode, body: string(body)}
	}
	f.wantWhole(get("/whole"))
	if a := get("/cut"); a.status == http.StatusOK {
		f.Errorf("half of an answer looked whole: %q", a.body)
	}
}

func (f front) acceptedUpload(words string, each int, pause time.Duration) {
	const pieces = 20
	id := rand.Text()
	l := f.open().say("POST /accept?"+id, fmt.Sprintf("%sAnswer: %s\r\nPause: %v\r\nContent-Length: %d\r\n\r\n", f.head, words, pause, pieces*each))
	for i := range pieces {
		// No proxy holds back this much. Without the wait, a slow check would let the rest come at once, in time to arrive.
		if i*each == 1_500_000 {
			f.await(id + answered)
		}
		io.WriteString(l, strings.Repeat("{", each))
		time.Sleep(20 * time.Millisecond)
	}
	if n, a := f.await(id), l.hear(); n < int64(pieces*each) {
		f.Errorf("the API got only %d bytes, and the client got %v", n, a)
	} else if a.status != http.StatusAccepted || a.body != words {
		f.Errorf("the client got %v", a)
	}
}

// answered, after a call's name, is the name under which the API notes that it has answered and read nothing yet.
const answered = "/answered"

// await returns the next size that the API notes under a name.
func (f front) await(name string) (size int64) {
	select {
	case size = <-f.api.bodiesOf(name):
	case <-time.After(patience):
		f.Fatal("the API is still waiting")
	}
	return size
}

func (f front) revokedSocket() {
	_, key := f.customer()
	l := f.open().say("GET /socket", "Authorization: Bearer "+key+"\r\n"+socketHandshake)
	_, err := http.ReadResponse(l.answers, nil)
	f.must(err)
	echoes := func() bool {
		io.WriteString(l, "pay\n")
		got, _ := l.answers.ReadString('\n')
		return got == "pay\n"
	}
	if !echoes() {
		f.Fatal("control: with a good key, the API got no message")
	}
	f.publish(revokeKey(key))
	if time.Sleep(bound); echoes() {
		f.Error("a message reached the API after its key's revocation")
	}
}
