package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/client/batch"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

// A victim is the region that a flood is sent to.
type victim struct {
	Gate  cluster.Gate
	Ports []string
	Key   string
}

// A flood is sent by so many workers, each as fast as it can.
type flood struct {
	name    string
	workers int
	work    func(ctx context.Context, done *atomic.Int64)
}

func (v victim) floods() []flood {
	var next atomic.Int64
	return []flood{
		{"random keys", 8, func(ctx context.Context, done *atomic.Int64) { randomKeys(ctx, v.Gate, done) }},
		{"sessions", 1000, func(_ context.Context, done *atomic.Int64) {
			if createSession(v.Gate, as(v.Key), `{"ttl_seconds": 1}`).status == 201 {
				done.Add(1)
			}
		}},
		{"silent connections", 1500 * len(v.Ports), func(ctx context.Context, done *atomic.Int64) {
			sayNothing(ctx, v.Ports[int(next.Add(1))%len(v.Ports)], done)
		}},
	}
}

// Each flood comes from a process of its own, which is its subtest again. This one holds the
// stopwatch and the network between regions, and both would queue behind the workers.
func TestAlone_NoFloodDelaysARevocationOrGrowsMemory(t *testing.T) {
	var v victim
	if json.Unmarshal([]byte(os.Getenv("VICTIM")), &v) == nil {
		for _, f := range v.floods() {
			t.Run(f.name, f.send)
		}
		return
	}
	// Not parallel: it would starve the other tests' clusters. Each node has two cores to fill.
	w := upAlone(t, cluster.Options{Binary: clustertest.Plain(t), Env: []string{"GOMAXPROCS=2"}, Tune: cluster.Tuning{
		Gate: func(g *config.Gate) { g.SessionsPerSecond = 1_000_000 },
	}})
	const region = "us-east"
	g, k := w.gate(region), w.keeper(region)
	tenant, key := w.customer()
	v = victim{g, []string{strings.TrimPrefix(g.HTTP, "http://"), g.GRPC, strings.TrimPrefix(k.Admin, "http://"), k.Listen}, key}
	for _, f := range v.floods() {
		w.step(f.name, func(w world) { w.withstand(f, v, region, tenant) })
	}
}

// send says when every worker has been started, and floods until its input ends. Then it gives its count.
func (f flood) send(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var done atomic.Int64
	for range f.workers {
		go func() {
			for ctx.Err() == nil {
				f.work(ctx, &done)
			}
		}()
	}
	fmt.Println("flooding")
	io.Copy(io.Discard, os.Stdin)
	fmt.Println(done.Load())
}

// flood starts this subtest's flood, which lasts until the function that it returns is called.
func (w world) flood(v victim) (end func() (done int)) {
	target, _ := json.Marshal(v)
	cmd := exec.Command(os.Args[0], "-test.run", w.Name())
	cmd.Env, cmd.Stderr = append(os.Environ(), "VICTIM="+string(target)), os.Stderr
	in, err := cmd.StdinPipe()
	w.must(err)
	out, err := cmd.StdoutPipe()
	w.must(err)
	w.must(cmd.Start())
	w.Cleanup(func() { in.Close(); w.must(cmd.Wait()) })
	_, err = fmt.Fscanf(out, "flooding\n")
	w.must(err)
	return func() (done int) {
		in.Close()
		fmt.Fscan(out, &done)
		return done
	}
}

// withstand revokes keys by way of the flooded region, and watches every gate meanwhile.
func (w world) withstand(f flood, v victim, region, tenant string) {
	const rounds, slack = 6, 64 << 20
	keys := make([]string, rounds)
	for i := range keys {
		keys[i] = newKey()
		w.publish(putKey(tenant, keys[i]))
	}
	stop := w.watch(as(v.Key), w.besides()...)
	end := w.flood(v)

	var slowest time.Duration
	var peaks [2]uint64
	for i, stolen := range keys {
		time.Sleep(bound)
		began := time.Now()
		version := w.apply(region, revokeKey(stolen))
		w.everywhere(as(stolen).at(version), "key_revoked")
		slowest, peaks[2*i/rounds] = max(slowest, time.Since(began)), max(peaks[2*i/rounds], w.mostMemory())
	}
	w.undisturbed(stop())
	done := end()
	w.Logf("%d of them; a revocation took at most %v to be enforced everywhere; the largest node had %d MiB, and then %d MiB",
		done, slowest.Round(time.Millisecond), peaks[0]>>20, peaks[1]>>20)
	if done < f.workers || slowest > bound || peaks[1] > peaks[0]+slack {
		w.Fail()
	}
}

func (w world) mostMemory() (most uint64) {
	usage, err := w.Usage(w.Context())
	w.must(err)
	for _, n := range usage.Nodes {
		most = max(most, n.Memory)
	}
	return most
}

// randomKeys sends keys that nobody has ever sent, on one batch stream, and counts them.
func randomKeys(ctx context.Context, g cluster.Gate, answered *atomic.Int64) {
	stream, err := batch.Dial(ctx, g.GRPC, nil)
	if err != nil {
		return
	}
	defer stream.Close()
	c := batch.Call{Method: []byte("GET"), URI: []byte("/"), IP: netip.MustParseAddr("192.0.2.1")}
	for range 100 {
		var msg []byte
		for range 1000 {
			c.Key = []byte(newKey())
			msg = batch.AppendCall(msg, &c)
		}
		if stream.Send(msg) != nil {
			break
		}
		for owed := 1000; owed > 0; {
			answers, err := stream.Recv()
			for a := new(batch.Answer); err == nil && len(answers) > 0; owed-- {
				answers, err = batch.NextAnswer(answers, a)
			}
			if err != nil {
				return
			}
		}
		answered.Add(1000)
	}
}

// sayNothing connects, and stays a while unless it is sent away. It takes a second at least.
func sayNothing(ctx context.Context, address string, done *atomic.Int64) {
	defer func(pace <-chan time.Time) { <-pace }(time.After(time.Second))
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	io.Copy(io.Discard, conn)
	done.Add(1)
}
