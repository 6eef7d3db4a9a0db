package main

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tollgate/tollgate/api/batch"
)

const (
	streamPath = "/tollgate.v1.CheckService/Check"
	envoyPath  = "/envoy.service.auth.v3.Authorization/Check"
)

// A vandal is a connection to a gate's gRPC port that keeps to no protocol. It has no key, so it spends nothing.
type vandal struct {
	*http2.Framer
	net.Conn
	streams uint32
}

// vandalize connects, does its worst, and hangs up.
func vandalize(gate node, limit time.Duration, act func(*vandal)) {
	conn, err := net.DialTimeout("tcp", gate.GRPC, time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(limit))
	v := &vandal{Framer: http2.NewFramer(conn, conn), Conn: conn}
	v.AllowIllegalWrites = true
	_, _ = io.WriteString(conn, http2.ClientPreface)
	_ = v.WriteSettings()
	act(v)
}

func (v *vandal) open(path string) uint32 {
	var block bytes.Buffer
	e := hpack.NewEncoder(&block)
	for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "gate"}, {":path", path}, {"content-type", "application/grpc"}} {
		_ = e.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	v.streams++
	_ = v.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*v.streams - 1, BlockFragment: block.Bytes(), EndHeaders: true})
	return 2*v.streams - 1
}

func (v *vandal) pour(stream uint32, data []byte) {
	for part := range slices.Chunk(data, 16<<10) {
		_ = v.WriteData(stream, false, part)
	}
}

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = crand.Read(b)
	return b
}

func framed(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// streamed is a message of calls with an unknown key, numbered from 1. Every second one waits for a version, and so may outlive its stream.
func streamed(calls int, session string) (message []byte) {
	for id := range uint64(calls) {
		message = batch.AppendCall(message, &batch.Call{ID: id + 1, Key: []byte("vandal"), Method: []byte("GET"), URI: []byte("/"), IP: netip.MustParseAddr("10.0.0.1"),
			Session: []byte(session), MinVersion: id % 2 * unreachable, MaxWait: 200 * time.Millisecond})
	}
	return framed(message)
}

func waiting(calls int) []byte { return streamed(calls, "") }

// mischief is what a vandal does a hundred times on one connection.
var mischief = []func(v *vandal){
	func(v *vandal) { _ = v.WriteRSTStream(v.open(either(streamPath, envoyPath)), http2.ErrCodeCancel) },
	func(v *vandal) {
		id := v.open(streamPath)
		v.pour(id, waiting(4))
		_ = v.WriteRSTStream(id, http2.ErrCodeCancel)
	},
	func(v *vandal) { v.pour(1+2*rand.N(v.open(streamPath)), waiting(2)) },
	func(v *vandal) {
		_ = v.WriteData(v.open(either(streamPath, envoyPath)), true, framed(noise(rand.N(40))))
	},
	func(v *vandal) {
		_ = v.WriteData(v.open(either(streamPath, envoyPath, "/")), either(true, false), waiting(2)[:rand.N(30)])
	},
	func(v *vandal) {
		_ = v.WriteDataPadded(v.open(streamPath), either(true, false), waiting(2), noise(rand.N(255)))
	},
	func(v *vandal) { _ = v.WriteWindowUpdate(either(0, v.open(streamPath)), either[uint32](0, 1, 1<<31-1)) },
	func(v *vandal) {
		v.pour(v.open(streamPath), waiting(2))
		_ = v.WriteSettings(http2.Setting{ID: http2.SettingID(rand.N(8)), Val: either[uint32](0, 1, 1<<14, 1<<24, 1<<31-1, 1<<32-1)})
		_ = v.WritePing(false, [8]byte{})
	},
	func(v *vandal) {
		_ = v.WriteRawFrame(http2.FrameType(rand.N(12)), http2.Flags(rand.N(256)), either(0, 2, v.open(streamPath)), noise(either(0, 4, 5, 8, 100)))
	},
	func(v *vandal) { // headers without end
		if v.streams++; v.streams == 1 {
			_ = v.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x83}})
		}
		_ = v.WriteContinuation(1, false, bytes.Repeat([]byte{0x90}, either(0, 1000)))
	},
}

// playVandals has connections that keep to no protocol use one gate's gRPC port, and then offers it several times the
// bytes that it may hold. It harms no node, so every honest call must be answered.
func playVandals(c *cluster) {
	const vandals, mayGrow = 800, 1 << 30
	g, unfinished, unread := c.gates[0], framed(make([]byte, 1<<20))[:1<<20], bytes.Repeat(waiting(10000), 3)
	(&player{cluster: c}).applyEverywhere(putTenant("doors"), putKey(steadyKey))
	ctx, stop := context.WithCancel(context.Background())
	var honest sync.WaitGroup
	honest.Go(func() {
		every(ctx, 20*time.Millisecond, func() {
			e := check(&Event{Key: steadyKey}, g, "", 10*time.Second)
			expect("D69 beside vandals, an honest call is allowed or told to retry", e.Status == 200 || e.Status == 503, e)
		})
	})
	before := peakMemory(g)
	for _, act := range slices.Repeat(mischief, 10) {
		vandalize(g, 300*time.Millisecond, func(v *vandal) {
			for range 100 {
				act(v)
			}
			_, _ = io.CopyN(io.Discard, v.Conn, either[int64](0, 1<<20))
		})
	}
	for _, act := range []func(*vandal){
		func(v *vandal) { v.pour(v.open(streamPath), unfinished) },
		func(v *vandal) { v.pour(v.open(envoyPath), unfinished) },
		func(v *vandal) { v.pour(v.open(streamPath), unread) },
	} {
		var all sync.WaitGroup
		for range vandals {
			all.Go(func() { vandalize(g, 12*time.Second, func(v *vandal) { act(v); time.Sleep(8 * time.Second) }) })
			time.Sleep(2 * time.Millisecond)
		}
		all.Wait()
	}
	stop()
	honest.Wait()
	grown := peakMemory(g) - before
	note("D69 vandals grow a gate by at most 1 GiB", before > 0 && grown <= mayGrow, fmt.Sprint(grown>>20, " MiB"))
	c.settle()
}

func peakMemory(n node) (bytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.Pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}

// tryOddStreams ends streams in each documented way, and counts the answers of one that ends well.
func (p *player) tryOddStreams() {
	good, url := waiting(1), "http://"+p.gates[1].GRPC+streamPath
	stalled, never := io.Pipe()
	defer never.Close()
	for _, try := range []struct {
		what string
		body io.Reader
		want string
	}{
		{"a good message", bytes.NewReader(good), "0"},
		{"a malformed message", bytes.NewReader(framed([]byte{0x0a, 0x7f})), "3"},
		{"a call of over 64 KiB", bytes.NewReader(streamed(1, strings.Repeat("x", 65<<10))), "3"},
		{"a message of over 1 MiB", bytes.NewReader(framed(make([]byte, 1<<20+1))), "8"},
		{"a message that never ends", io.MultiReader(bytes.NewReader(good[:9]), stalled), "1"},
	} {
		expectSame("D47 a stream ends with the stated status", try.what, grpcStatus(url, "", try.body), try.want)
	}
	const calls = 1000
	var ids []uint64
	status := converse(p.gates[1], waiting(calls), func(a *batch.Answer) { ids = append(ids, a.ID) })
	slices.Sort(ids)
	expectSame("D47 a stream that ends well has answered each call once", "its status, answers and distinct ids", []any{status, len(ids), len(slices.Compact(ids))}, []any{0, calls, calls})
}

// converse sends some messages on a stream of their own, and returns its status.
func converse(g node, messages []byte, heard func(*batch.Answer)) string {
	var answers bytes.Buffer
	status := callGRPC("http://"+g.GRPC+streamPath, "", bytes.NewReader(messages), &answers)
	for a := new(batch.Answer); answers.Len() >= 5; {
		var err error
		for message := answers.Next(int(binary.BigEndian.Uint32(answers.Next(5)[1:]))); len(message) > 0; heard(a) {
			if message, err = batch.NextAnswer(message, a); err != nil {
				return err.Error()
			}
		}
	}
	return status
}

var h2c = func() *http.Client {
	var only http.Protocols
	only.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: &only}}
}()

func grpcStatus(url, token string, body io.Reader) string {
	return callGRPC(url, token, body, io.Discard)
}

// callGRPC makes a call, and returns the code that a gRPC client would report.
func callGRPC(url, token string, body io.Reader, answers io.Writer) string {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, "POST", url, body)
	req.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}, "Authorization": {"Bearer " + token}}
	resp, err := h2c.Do(req)
	if err == nil {
		defer resp.Body.Close()
		_, err = io.Copy(answers, resp.Body)
	}
	if err != nil && strings.Contains(err.Error(), "CANCEL") {
		return "1"
	} else if err != nil {
		return err.Error()
	}
	return resp.Header.Get("Grpc-Status") + resp.Trailer.Get("Grpc-Status")
}
