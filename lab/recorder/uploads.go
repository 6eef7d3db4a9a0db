package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"
)

// An upload is random bytes that go through a real proxy to the API, which sends them back. The event "upload" has their
// digest in Text, and the echo's in Echo. The event "uploaded" is a body that the API read to its end with no error.
const (
	uploadKey               = "uploads:k"
	lateUpload, earlyUpload = "/upload/late", "/upload/early" // whether the API begins its answer after it has read the body, or before
	largestUpload           = 1 << 20                         // nginx's default bound
)

func digest(body []byte) string {
	return fmt.Sprintf("%d bytes, %08x", len(body), crc32.ChecksumIEEE(body))
}

func echoUpload(w http.ResponseWriter, r *http.Request) {
	if answer := http.NewResponseController(w); r.URL.Path == earlyUpload {
		must(answer.EnableFullDuplex())
		answer.Flush()
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	record(&Event{Kind: "uploaded", ID: r.Header.Get("Call"), Text: digest(body), GotTenant: r.Header.Get("Tollgate-Tenant"), Sent: now(), Got: now()})
	w.Write(body)
}

// sendUploads puts each proxy before the gates of one region, so that every fault there meets all of them.
func (p *player) sendUploads(ctx context.Context) {
	p.apply(p.Token, nil, putTenant("uploads"), putKey(uploadKey))
	noise := make([]byte, 2*largestUpload)
	cryptorand.Read(noise)
	var all sync.WaitGroup
	gates := p.Regions[0].Gates
	for _, name := range []string{"nginx", "caddy", "haproxy", "haproxy-lua", "traefik", "gate"} {
		address := proxyAddress(gates[0])
		if _, err := os.Stat(traefikProgram); name == "traefik" && err != nil {
			fmt.Println("Traefik is left out: .ci/install-proxies installs it")
			continue
		} else if name != "gate" {
			var stop func()
			address, stop = p.startProxy(name, gates)
			defer stop()
		}
		all.Go(func() {
			client := &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 8, IdleConnTimeout: 2 * time.Second}}
			up := persist(func() bool {
				return p.upload(client, address, &Event{Kind: "first-upload", Key: uploadKey, Path: lateUpload}, noise[:1]).Status == 200
			})
			expect("each proxy passed a first upload", up, &Event{Who: name})
			every(ctx, 200*time.Millisecond, func() {
				e := &Event{Kind: "upload", Who: name, Key: either(uploadKey, uploadKey, uploadKey, "uploads:unknown"), Path: either(lateUpload, earlyUpload)}
				if name == "nginx" || name == "caddy" || name == "traefik" { // which by themselves stop or spoil an upload when its answer begins
					e.Path = lateUpload
				} else if name == "gate" {
					e.Node = gates[0].Name
				}
				p.upload(client, address, e, noise[rand.IntN(largestUpload):][:1+rand.IntN(either(100, 20_000, 200_000, largestUpload))])
			})
		})
	}
	all.Wait()
}

// upload sends a body in a few parts with pauses between them, so that restarts meet it on its way.
func (p *player) upload(client *http.Client, address string, e *Event, body []byte) *Event {
	parts, feed := io.Pipe()
	defer parts.Close()
	go func() {
		for rest := body; len(rest) > 0; time.Sleep(either(0, ms(0, 200))) {
			n, err := feed.Write(rest[:min(len(rest), 1+rand.IntN(len(body)))])
			if rest = rest[n:]; err != nil || len(rest) == 0 {
				break
			}
		}
		feed.Close()
	}()
	req, err := http.NewRequest(either("POST", "PUT"), "http://"+address+e.Path, parts)
	must(err)
	req.ContentLength = either(int64(len(body)), -1)
	e.ID, e.Text, e.Limit, e.Sent = fmt.Sprint("call", p.ids.Add(1)), digest(body), req.ContentLength, now()
	req.Header = http.Header{"Authorization": {"Bearer " + e.Key}, "Call": {e.ID}}
	res, err := client.Do(req)
	if err == nil {
		defer res.Body.Close()
		e.Status, e.Reason = res.StatusCode, res.Header.Get("Tollgate-Reason")
		var echo bytes.Buffer
		if _, err = echo.ReadFrom(res.Body); err == nil {
			e.Echo = digest(echo.Bytes())
		}
	}
	if e.Got = now(); err != nil {
		e.Flaw = err.Error()
	}
	return record(e)
}

// limitUploads has each upload's check travel to the gate that counts its key. Neither limit is ever reached.
func (p *player) limitUploads(ctx context.Context) {
	for units := 1_000_000; sleep(ctx, ms(2000, 8000)); units++ {
		p.apply(p.Token, nil, putTenant("uploads"),
			object{"putLimit": object{"tenant": "uploads", "name": "each", "per": "key", "scope": "region", "limit": units, "windowSeconds": 2}},
			object{"putLimit": object{"tenant": "uploads", "name": "all", "waitMs": 500, "limit": units, "windowSeconds": 10}})
	}
}

func (c *checker) judgeUploads() {
	reached := group(c.by["uploaded"], func(e *Event) string { return e.ID })
	for _, e := range c.by["upload"] {
		copies, echoed := reached[e.ID], e.Status == 200 && e.Echo != ""
		for _, got := range copies {
			c.test("D60 a body that the API reads to its end is the one that was sent, through "+e.Who, got.Text == e.Text && got.GotTenant == "uploads", 0, "", got, e)
		}
		refused := e.Key != uploadKey || e.Reason != ""
		c.test("D60 the API gets no upload twice, and no refused one", len(copies) == 0 || len(copies) == 1 && !refused, 0, fmt.Sprint(len(copies), " reached it"), e)
		if echoed {
			c.test("D60 an answer that the client reads to its end is the API's, through "+e.Who, e.Echo == e.Text, 0, "", e)
		}
		itsOnlyGateStops := e.Node != "" && (c.between(e, "start", "stop", "upgrade", "downgrade") || c.struck(e.Node, e.Sent-10*second, e.Got, "start") && e.Status == 503)
		if (losesNoUnits() || c.rolling(e)) && !itsOnlyGateStops && e.Key == uploadKey {
			c.test("D60 D76 no upload fails while gates restart one at a time, through "+e.Who, echoed, 0, "", e)
		}
	}
}
