package quota_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"
	"time"
	"unsafe"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

func envInt(k string, d int) int {
	if n, err := strconv.Atoi(os.Getenv(k)); err == nil {
		return n
	}
	return d
}

type zrec struct {
	At, Tenant, Limit uint32
	Gate, Status      uint16
}

// MODE over|crowd|clumps|file name
func zcalls(mode string, oneIn, warm, end, seed int) []zrec {
	path := fmt.Sprintf(os.TempDir()+"/calls-%s-%d-%d-%d", mode, oneIn, end, seed)
	if mode[0] == '/' {
		path = mode
	}
	if b, err := os.ReadFile(path); err == nil {
		r := unsafe.Slice((*zrec)(unsafe.Pointer(&b[0])), len(b)/16)
		if f := func(a, b zrec) int { return cmp.Compare(a.At, b.At) }; !slices.IsSortedFunc(r, f) {
			slices.SortFunc(r, f)
			os.WriteFile(path, b, 0o644)
		}
		return r
	}
	r := rand.New(rand.NewPCG(uint64(seed), 7))
	where := home
	if mode == "clumps" {
		where = clumps
	}
	sample, _ := plans(oneIn, where)
	var out []zrec
	if mode == "tune" {
		var s2 []tenant
		for i, t := range sample {
			if t.rate < 0.5*float64(t.limit) {
				s2 = append(s2, t, t, t)
			} else if i%3 > 0 {
				s2 = append(s2, t)
			}
		}
		sample, mode = s2, "over"
	}
	for i := range sample {
		sample[i].rate *= 0.965
	}
	for i, t := range sample {
		t.spiky = true
		if mode == "clumps" && t.limit > 100 || mode == "mid" && (t.limit > 100 || t.rate < 4 || t.limit == 100 && t.rate < 30) {
			continue
		}
		h := r.IntN(35)
		region := 0
		for _, edge := range []int{15, 22, 29, 32} {
			if h >= edge {
				region++
			}
		}
		own := t.calls(r, region, 0, time.Duration(end)*time.Second)
		sent := make([]int64, end+1)
		for _, c := range own {
			sent[c.at/time.Second]++
		}
		if mode == "over" && slices.Max(sent[warm:]) <= t.limit {
			continue
		}
		for _, c := range own {
			out = append(out, zrec{uint32(c.at / 1000), uint32(i), uint32(t.limit), uint16(int(c.region)*2 + r.IntN(2)), 0})
		}
	}
	slices.SortFunc(out, func(a, b zrec) int { return cmp.Compare(a.At, b.At) })
	os.WriteFile(path, unsafe.Slice((*byte)(unsafe.Pointer(&out[0])), len(out)*16), 0o644)
	return out
}

func TestStudy(t *testing.T) {
	mode := os.Getenv("MODE")
	if mode == "" {
		t.Skip()
	}
	oneIn, warm, end := envInt("ONEIN", 1), envInt("WARM", 20), envInt("END", 40)
	calls := zcalls(mode, oneIn, warm, end, envInt("SEED", 1))
	params := tuning.Default
	if err := json.Unmarshal([]byte("{"+os.Getenv("P")+"}"), &params); err != nil {
		t.Fatal(err)
	}
	part := float64(oneIn)
	if mode == "over" || mode[0] == '/' {
		part *= float64(envInt("PART", 5))
	}
	params.BytesPerSecond, params.FrameBytes = (params.BytesPerSecond-80_000)/part, 0
	params.LooksPerSecond /= part
	w := newWorld(2, &params, 1)
	buckets := envInt("BUCKETS", 0)
	if buckets > 1 {
		w.startBrokers()
	}
	w.runTo(time.Second)
	type ten struct {
		id, limit uint32
		n         int
		by        [5]int
		home      int
		sent, got []int32
	}
	var tens []*ten
	for _, c := range calls {
		for int(c.Tenant) >= len(tens) {
			tens = append(tens, nil)
		}
		if tens[c.Tenant] == nil {
			tens[c.Tenant] = &ten{limit: c.Limit, sent: make([]int32, end+2), got: make([]int32, end+2)}
		}
		if t := tens[c.Tenant]; int(c.At/1e6) < end && c.Status < 1000 {
			t.n++
			t.by[c.Gate/2]++
			t.sent[c.At/1e6]++
		}
	}
	var terms []account.Terms
	for _, t := range tens {
		if t != nil {
			t.id, t.home = uint32(len(terms)+1), slices.Index(t.by[:], slices.Max(t.by[:]))
			if buckets > 0 {
				terms = append(terms, account.TermsOf(&tollgatev1.Limit{Limit: uint64(t.limit), WindowSeconds: 1, Burst: 3 * uint64(t.limit)}))
			} else {
				terms = append(terms, account.Terms{Period: 1, Limit: int64(t.limit)})
			}
		}
	}
	w.create(terms...)
	const start = 3 * time.Second
	var before counts
	var ctr0 [64]int
	w.after(start+time.Duration(warm)*time.Second-w.now, func() {
		before, ctr0 = w.counts(), tuning.C
		if p := os.Getenv("PROF"); p != "" {
			f, _ := os.Create(p)
			pprof.StartCPUProfile(f)
		}
	})
	quiet := func(t *ten) int {
		if t.n < end*int(t.limit)/2 {
			return 1
		}
		return 0
	}
	var leftHome, leftAway, edge [2]float64
	for s := warm; s < end; s++ {
		w.after(start+time.Duration(s)*time.Second+1300*time.Millisecond-w.now, func() {
			win := account.Period(1).At(w.time() - 1000)
			for _, t := range tens {
				if t != nil && t.sent[s] > int32(t.limit) {
					edge[quiet(t)] -= float64(t.got[s])
					for r, gs := range w.gates {
						for _, g := range gs {
							h := g.Table.Holding(t.id, win)
							edge[quiet(t)] += float64(h.Spent)
							if r == t.home {
								leftHome[quiet(t)] += float64(h.Units)
							} else {
								leftAway[quiet(t)] += float64(h.Units)
							}
						}
					}
				}
			}
		})
	}
	var refused [2][2]float64
	var phase [10]int
	var cold, slow float64
	dump, dumps := os.Getenv("DUMP") != "", map[[2]int]string{}
	defer func() {
		for _, d := range dumps {
			fmt.Println(d)
		}
	}()
	for _, c := range calls {
		s := int(c.At / 1e6)
		if s >= end {
			break
		}
		at := start + time.Duration(c.At)*1000
		w.runTo(at)
		t := tens[c.Tenant]
		w.gates[c.Gate/2][c.Gate%2].call(t.id, func(o grant.Outcome) {
			if dump && quiet(t) == envInt("DUMP", 0) && s >= warm && t.sent[s] > int32(t.limit) {
				k := [2]int{int(t.id), s}
				if dumps[k] == "" {
					terms := w.gates[0][0].Table.Terms(t.id)
					_, sh := w.gates[0][0].Table.Deal().Expected(terms, terms.Period.At(w.time()))
					dumps[k] = fmt.Sprintf("id%d r%d prev%d %v:", t.id, t.n/end, t.sent[s-1], sh[:5])
				}
				ch := 'a' + rune(c.Gate/2)
				if o != grant.Paid {
					ch -= 32
				}
				dumps[k] += fmt.Sprintf(" %c%d", ch, c.At/1e4%100)
			}
			if w.now-at > 4*time.Millisecond && s >= warm {
				slow++
			}
			if o == grant.Paid {
				t.got[(w.now-start)/time.Second]++
			} else if t.sent[s] <= int32(t.limit) || buckets > 0 {
				if s < warm {
					cold++
					return
				}
				phase[c.At/1e5%10]++
				if int(c.Gate/2) == t.home {
					refused[quiet(t)][0]++
				} else {
					refused[quiet(t)][1]++
				}
			}
		})
	}
	after := w.counts()
	ctr := tuning.C
	pprof.StopCPUProfile()
	w.runTo(w.now + time.Second)
	var owed, got [2]float64
	for _, t := range tens {
		for s := warm; t != nil && s < end; s++ {
			if t.sent[s] > int32(t.limit) {
				owed[quiet(t)] += float64(t.limit)
				got[quiet(t)] += float64(t.got[s])
			}
		}
	}
	k := float64(oneIn) / float64(end-warm)
	all := owed[0] + owed[1]
	fmt.Printf("over %.2f (busy %.2f: edge %.2f home %.2f away %.2f; quiet %.0f%% %.1f: h %.1f a %.1f) refused %.0f (busy h%.0f a%.0f quiet h%.0f a%.0f) cold %.0fk slow %.0f | waits %.1fk looks %.0fk region %.1fk world %.1fk %.2fMB log %.0f ",
		100*(got[0]+got[1])/all, 100*got[0]/owed[0], 100*edge[0]/owed[0], 100*leftHome[0]/owed[0], 100*leftAway[0]/owed[0], 100*owed[1]/all, 100*got[1]/owed[1], 100*leftHome[1]/owed[1], 100*leftAway[1]/owed[1],
		k*(refused[0][0]+refused[0][1]+refused[1][0]+refused[1][1]), k*refused[0][0], k*refused[0][1], k*refused[1][0], k*refused[1][1], cold*float64(oneIn)/1e3, slow*k,
		k*float64(after.waits-before.waits)/1e3, k*float64(after.looks-before.looks)/1e3, k*float64(after.regionRecords-before.regionRecords)/1e3, k*float64(after.worldRecords-before.worldRecords)/1e3,
		k*float64(after.worldBytes-before.worldBytes)/1e6, k*float64(after.logRecords-before.logRecords))
	d := func(i int) float64 { return k * float64(ctr[i]-ctr0[i]) / 1e3 }
	fmt.Printf("cost %.0f\n", 0.5*d(12)+2.5*d(6)+k*(2*float64(after.looks-before.looks)+1.5*float64(after.regionRecords-before.regionRecords)+float64(after.worldRecords-before.worldRecords)+50*float64(after.waits-before.waits)+60*float64(after.logRecords-before.logRecords))/1e3)
	if os.Getenv("V") != "" {
		fmt.Println(phase)
		var n, open, bursts [24]float64
		for _, t := range tens {
			if t != nil && t.limit == 25 {
				g := w.gates[0][0]
				terms := g.Table.Terms(t.id)
				_, sh := g.Table.Deal().Expected(terms, terms.Period.At(w.time()))
				k := min(t.n/end/2, 23)
				n[k]++
				open[k] += float64(sh[t.home] / terms.Cost)
				bursts[k] += float64(min(terms.Latest().Bursts, 1))
			}
		}
		for k := range 11 {
			fmt.Printf("%d/s:%.1f,%.0f%% ", 2*k+1, open[k]/n[k], 100*bursts[k]/n[k])
		}
		fmt.Println()
		for i := range ctr {
			if ctr[i] != ctr0[i] {
				fmt.Printf("c%d=%.1fk ", i, math.Round(k*float64(ctr[i]-ctr0[i]))/1e3)
			}
		}
		fmt.Println()
	}
}

func TestCells(t *testing.T) {
	for _, c := range []cell{{25, 1, 1.5, even, 97.53}, {25, 1, 1.5, home, 99.21}, {10, 1, .8, moving, 93.71}, {10, 1, 1.5, even, 90.23}, {25, 1, .8, skewed, 95.66}} {
		fmt.Printf("%+.2f ", c.play(&tuning.Default).percent()-c.bar)
	}
}

func TestThin(t *testing.T) {
	for _, l := range []int64{25, 10} {
		fmt.Printf("%.2f ", play(slices.Repeat([]tenant{{limit: l, period: 1, rate: 1.5 * float64(l), place: even}}, 27), 2, &tuning.Default, 20*time.Second, 140*time.Second).percent())
	}
}

func init() {
	if os.Getenv("MODE") != "" {
		spikes[2], spikes[3].perSecond = spike{perSecond: 17.5, ring: 105, lasts: 300 * time.Millisecond}, 3
		spikes = append(spikes, spike{perSecond: 12.5, byRate: true, ring: 105, lasts: time.Hour})
	}
}

func TestThird(t *testing.T) {
	for _, p := range []string{``, `"StandingNoise":0.03`, `"FirstSurprise":2.6`, `"Overtime":0.05`} {
		old := tuning.Default
		json.Unmarshal([]byte("{"+p+"}"), &tuning.Default)
		for _, b := range []bucket{{100, 1, 1000}, {100, 1, 300}, {25, 1, 125}, {10, 1, 50}} {
			_, third := b.bursts()
			fmt.Printf("%.1f ", third)
		}
		fmt.Println(p)
		tuning.Default = old
	}
}
