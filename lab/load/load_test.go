package load

import (
	"bufio"
	"io"
	"math"
	"net"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

func idle(t testing.TB) cluster.Gate {
	g, err := ServeIdle(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// behind puts a gate behind a proxy that passes nothing on while a lock is held.
func behind(t *testing.T, g cluster.Gate, stall *sync.RWMutex) cluster.Gate {
	proxy := func(target string) string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		go func() {
			for near, err := l.Accept(); err == nil; near, err = l.Accept() {
				if far, err := net.Dial("tcp", target); err == nil {
					go func() { io.Copy(far, near); far.Close() }()
					go func() { io.Copy(stalled{near, stall}, far); near.Close() }()
				}
			}
		}()
		return l.Addr().String()
	}
	return cluster.Gate{HTTP: "http://" + proxy(strings.TrimPrefix(g.HTTP, "http://")), GRPC: proxy(g.GRPC)}
}

type stalled struct {
	w     io.Writer
	stall *sync.RWMutex
}

func (s stalled) Write(b []byte) (int, error) {
	s.stall.RLock()
	defer s.stall.RUnlock()
	return s.w.Write(b)
}

// driver plays the clients of the first gate, with the second to fall back on.
func driver(t testing.TB, text string, gates ...cluster.Gate) *Driver {
	s, err := scenario.Parse("test", []byte("seed: 1\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	c := new(cluster.Cluster)
	for i, g := range gates {
		region := []string{"us-east", "us-west"}[i]
		g.Name = region + "/gate-0"
		c.Regions = append(c.Regions, cluster.Region{Name: region, Gates: []cluster.Gate{g}})
	}
	d, err := NewDriver(Job{Scenario: s, Data: data.New(s, 1), Cluster: c, For: []string{"us-east"}, Start: record.Now() + 2e8, Record: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

func drive(t *testing.T, d *Driver) (effort Effort, calls []record.Call) {
	effort, err := d.Drive(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	blocks, err := record.ListBlocks(d.Record)
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = blocks[i].Each(func(c *record.Call) { calls = append(calls, *c) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return effort, calls
}

func inEachProtocol(t *testing.T, test func(t *testing.T, protocol string)) {
	for _, protocol := range []string{scenario.Stream, scenario.HTTP, scenario.Envoy} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			test(t, protocol)
		})
	}
}

func stallFor(d *Driver, stall *sync.RWMutex, from, to time.Duration) {
	wait := time.Duration(d.Start - record.Now())
	time.AfterFunc(wait+from, func() {
		stall.Lock()
		time.AfterFunc(to-from, stall.Unlock)
	})
}

// A closed loop would send one call into the stall, and report one slow answer.
func TestAStallDelaysEveryCallThatWasDueInIt(t *testing.T) {
	inEachProtocol(t, func(t *testing.T, protocol string) {
		var stall sync.RWMutex
		d := driver(t, "duration: 2s\ntraffic: [{rate: 1k, regions: {us-east: 1}}]\nclients: {stay: true, timeout: 30s, protocol: "+protocol+"}", behind(t, idle(t), &stall))
		stallFor(d, &stall, 500*time.Millisecond, 1500*time.Millisecond)
		effort, calls := drive(t, d)
		slow := 0
		for _, c := range calls {
			if c.Status != 200 || c.Version != 1 || c.Sent < c.Scheduled || c.Answered < c.Sent {
				t.Fatalf("recorded %+v", c)
			}
			if c.Answered-c.Scheduled > 5e8 {
				slow++
			}
		}
		if int(effort.Calls) != len(calls) || math.Abs(float64(len(calls))-2000) > 200 || slow < 400 {
			t.Errorf("drew %d calls and recorded %d, %d of them slow; want about 2,000 and 500", effort.Calls, len(calls), slow)
		}
	})
}

func TestClientsLeaveASilentGateAndComeBack(t *testing.T) {
	inEachProtocol(t, func(t *testing.T, protocol string) {
		var stall sync.RWMutex
		d := driver(t, "duration: 5s\ntraffic: [{rate: 200, regions: {us-east: 1}}]\nclients: {timeout: 1s, protocol: "+protocol+"}", behind(t, idle(t), &stall), idle(t))
		// The first second is for connecting. A gate that is silent before that is never sent a call to lose.
		stallFor(d, &stall, time.Second, 3*time.Second)
		stalled := host.CountStalls()
		_, calls := drive(t, d)
		var lost, moved, back int
		for _, c := range calls {
			switch {
			case c.Status == 0:
				lost++
			case c.Gate == 1:
				moved++
			case c.Scheduled > d.Start+4e9:
				back++
			}
		}
		// Each phase lasts about a second, so only a machine that was stalled for that long can have emptied one.
		switch lostTime := stalled(); {
		case lost >= 20 && moved >= 100 && back >= 100:
		case lostTime >= time.Second:
			t.Skipf("EXCUSED: the machine was stalled for %v of a schedule of 5 s", lostTime)
		default:
			t.Errorf("%d calls were given up, %d moved, and %d came back", lost, moved, back)
		}
	})
}

func TestCallsThatCannotBeSentAreRecorded(t *testing.T) {
	inEachProtocol(t, func(t *testing.T, protocol string) {
		dead := cluster.Gate{HTTP: "http://127.0.0.1:1", GRPC: "127.0.0.1:1"}
		effort, calls := drive(t, driver(t, "duration: 300ms\ntraffic: [{rate: 1k, regions: {us-east: 1}}]\nclients: {timeout: 100ms, protocol: "+protocol+"}", dead))
		if effort.Calls < 200 || len(calls) != int(effort.Calls) || calls[0].Sent != 0 {
			t.Errorf("drew %d calls and recorded %d", effort.Calls, len(calls))
		}
	})
}

func TestAGeneratorThatFallsBehindSaysSo(t *testing.T) {
	d := driver(t, "duration: 1s\ntraffic: [{rate: 1k, regions: {us-east: 1}}]", idle(t))
	d.Start, d.end = d.Start-1e9, d.end-1e9
	if effort, _ := drive(t, d); effort.KeptUp() || effort.WorstLag < 700*time.Millisecond {
		t.Errorf("%+v, having begun 800 ms late", effort)
	}
}

func TestReadAnswer(t *testing.T) {
	r := bufio.NewReader(strings.NewReader("HTTP/1.1 429 Too Many Requests\r\nTollgate-Reason: share_empty\r\ncontent-length: 2\r\n\r\n{}" +
		"HTTP/1.1 200 OK\r\nTollgate-Version: 42\r\nTollgate-Tenant: acme\r\nTollgate-Window: a=60, b=7, c=7, d=7, e=7, f=7\r\nConnection: close\r\n\r\n" + "SSH-2.0\r\n"))
	allow := answer{status: 200, version: 42, tenant: record.DigestOf("acme")}
	allow.charge([]byte("a"), 60)
	for _, name := range "bcdef" {
		allow.charge([]byte{byte(name)}, 7)
	}
	if windows := allow.allWindows(); len(windows) != 6 || windows[5].Limit != record.DigestOf("f") {
		t.Errorf("of six windows it kept %v", windows)
	}
	for i, want := range []answer{{status: 429, reason: record.ShareEmpty}, allow} {
		var got answer
		if closing, err := readAnswer(r, &got); err != nil || !reflect.DeepEqual(got, want) || closing != (i == 1) {
			t.Errorf("got %+v, %v, %v; want %+v", got, closing, err, want)
		}
	}
	if _, err := readAnswer(r, new(answer)); err == nil {
		t.Error("took something else for HTTP")
	}
}

// BenchmarkCall reports the CPU time and the allocations of each call at full rate, the idle server's included.
func BenchmarkCall(b *testing.B) {
	for name, traffic := range map[string]string{
		"stream": "traffic: [{rate: 800k, regions: {us-east: 1}}]",
		"http":   "traffic: [{rate: 100k, regions: {us-east: 1}}]\nclients: {protocol: http}",
		// A fifth of the tenants call us-east, which is as busy as before.
		"homes":  "traffic: [{rate: 4M, regions: {us-east: 1, eu-west: 4}}]\nshape: {home: 90%}",
		"clumps": "traffic: [{rate: 4M, regions: {us-east: 1, eu-west: 4}}]\nshape: {home: 90%, clump: 4}",
	} {
		b.Run(name, func(b *testing.B) {
			var before, after runtime.MemStats
			d := driver(b, "duration: 3s\ndata: {keys: 40M, tenants: 120k}\n"+traffic, idle(b))
			runtime.ReadMemStats(&before)
			began := cpuTime()
			effort, err := d.Drive(b.Context())
			if runtime.ReadMemStats(&after); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(cpuTime()-began)/float64(effort.Calls), "ns/op")
			b.ReportMetric(100*float64(effort.Behind)/float64(effort.Calls), "%behind")
			b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(effort.Calls), "allocs/call")
		})
	}
}

func cpuTime() int64 {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return u.Utime.Nano() + u.Stime.Nano()
}

// BenchmarkSleep asks for 250 µs.
func BenchmarkSleep(b *testing.B) {
	for name, sleep := range map[string]func(time.Duration){"nap": clock.Nap, "runtime": time.Sleep} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sleep(250 * time.Microsecond)
			}
		})
	}
}
