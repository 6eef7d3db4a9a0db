// The recorder starts five regions, each node its own process, and records what clients send and get while nodes
// fail. It then checks that record against journal/audits/promises.md. It shares no code with the lab's verifier.
//
// It needs nginx, Caddy, HAProxy and strace. From the root of the project, after `make build`, and
// `npm ci && npm run build` in client/typescript:
//
//	go run ./lab/recorder -node lab/recorder/node.mjs -faults mixed -seed 1 -out /tmp/record.jsonl
//	go run ./lab/recorder -faults upgrade -old OLD/tollgate -for 7m -out /tmp/record.jsonl
//	go run ./lab/recorder -faults keepers -tenants 120000 -out /tmp/record.jsonl
//	go run ./lab/recorder -faults histories -fronts 1 -seed 1 -for 10m -out /tmp/record.jsonl
//	go run ./lab/recorder -faults accounts -amid takeovers,rifts -gates 3 -lanes 80 -out /tmp/record.jsonl
//	go run ./lab/recorder -faults settlements -amid harmless,takeovers -gates 3 -lanes 34 -out /tmp/record.jsonl
//	go run ./lab/recorder -faults restores -for 3m -out /tmp/record.jsonl
//	go run ./lab/recorder -judge /tmp/record.jsonl
//	go run ./lab/recorder -judge /tmp/record.jsonl -doctored
//
// It exits with 1 if any check failed, but for those in known.go. The tests run the profile brief.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// An Event is one request and its answer, or one fault. Times are Unix microseconds. Status 0 means no answer.
type Event struct {
	Kind       string
	Who, Node  string `json:",omitempty"`
	Sent, Got  int64
	Status     int               `json:",omitempty"`
	Reason     string            `json:",omitempty"`
	Version    uint64            `json:",omitempty"`
	Min        uint64            `json:",omitempty"` // the token that was presented, or the version to enforce
	Key        string            `json:",omitempty"`
	Path       string            `json:",omitempty"`
	Session    string            `json:",omitempty"` // the id of the session that was presented, started or ended
	GotSession string            `json:",omitempty"`
	Echo       string            `json:",omitempty"`
	GotTenant  string            `json:",omitempty"`
	Expires    int64             `json:",omitempty"`
	Window     int64             `json:",omitempty"`
	Limit      int64             `json:",omitempty"`
	Left       int64             `json:",omitempty"`
	Cost       int64             `json:",omitempty"`
	RetryAfter int64             `json:",omitempty"`
	ID         string            `json:",omitempty"`
	Values     map[string]string `json:",omitempty"` // what an edit sets, or a read saw
	Bill       map[string]int    `json:",omitempty"`
	Names      []string          `json:",omitempty"` // silent keepers, or a client's gates
	Text       string            `json:",omitempty"`
	Partial    bool              `json:",omitempty"` // a bill said that counts may be missing
	Check      string            `json:",omitempty"` // the name of a comparison that was made on the spot
	Flaw       string            `json:",omitempty"` // what is wrong with the headers of a check's answer
	Failed     bool              `json:",omitempty"` // that comparison, or of a check the body

	Named  map[string]namedWindow `json:",omitempty"` // the limits that an answer names
	Limits []definition           `json:",omitempty"` // those that a tenant has after an edit of its history

	unleased bool   // see markUnleased
	ticket   string // of an allow
}

// limited reports whether a check's tenant has a limit.
func (e *Event) limited() bool {
	return e.Path == scarce || slices.ContainsFunc([]string{"lim-", "bucket-", "rotated:", "costly-", "double:", "nosy:", "giant-", "terms-"}, func(prefix string) bool { return strings.HasPrefix(e.Key, prefix) })
}

type node struct {
	Name, Admin, HTTP, GRPC, Data, Log, Config, Listen string
	Front                                              bool
	Pid                                                int
}

type cluster struct {
	Token   string `json:"admin_token"`
	Regions []struct {
		Name           string
		Keepers, Gates []node
	}
	dir, api       string
	keepers, gates []node
}

var (
	events   []*Event
	eventsMu sync.Mutex
	web      = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	seed     = flag.Uint64("seed", 1, "of the faults")
	profile  = flag.String("faults", "mixed", "none, reloads, floods, clean, deploys, gates, keepers, cuts, bills, replace, slow, mixed, members, clocks, partings, outages, naps, tangles, knots, frays, snarls, splits, blackouts, copies, storm, power, renewals, disks, far, exile, thief, vouch, upgrade, disasters, leaps, details, ages, burdens, sweeps, crowds, severs, smallprint, vandals, rolls, deaths, farewells, fronts, shedding, retirements, histories, accounts, settlements, restores or brief")
	then     = flag.String("then", "", "the `profile` of the faults that follow an upgrade, if not its own")
	amid     = flag.String("amid", "", "the `profile` of faults to play between the steps of an upgrade, if any; in the profiles accounts and settlements a list of none, harmless, takeovers, rifts, losses or their kinds")
	linger   = flag.Duration("linger", 0, "how long an upgraded cluster has overlapping faults before the finish, which a silent region and a stopped gate then miss")
	straight = flag.Bool("straight", false, "an upgrade does not go back, and faults follow its finish at once")
	length   = flag.Duration("for", 4*time.Minute, "how long faults go on")
	shown    = flag.Int("show", 2, "how many failures of each check to print")
	nodeFile = flag.String("node", "", "the path of node.mjs; without it the TypeScript client is left out")
)

// These profiles have clients of their own, and make their comparisons on the spot.
var ownScripts = map[string]func(*cluster){"disasters": playDisasters, "leaps": playLeaps, "crowds": playCrowds, "details": playDetails, "ages": playAges, "burdens": playBurdens, "sweeps": playSweeps,
	"smallprint": playSmallPrint, "vandals": playVandals, "shedding": playShedding, "retirements": playRetirements, "histories": playHistories, "accounts": playAccounts,
	"settlements": playSettlements, "restores": playRestores}

func now() int64 { return wall().UnixMicro() }

func record(e *Event) *Event {
	eventsMu.Lock()
	defer eventsMu.Unlock()
	events = append(events, e)
	return e
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func pick[T any](list []T) T { return list[rand.IntN(len(list))] }

func either[T any](choices ...T) T { return pick(choices) }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func ms(lo, hi int) time.Duration { return time.Duration(lo+rand.IntN(hi-lo+1)) * time.Millisecond }

func keyID(key string) string { sum := sha256.Sum256([]byte(key)); return hex.EncodeToString(sum[:16]) }

// A key is written TENANT:NAME, so that the checker knows whose it is.
func tenantOf(key string) string { t, _, _ := strings.Cut(key, ":"); return t }

func regionOf(name string) string { r, _, _ := strings.Cut(name, "/"); return r }

type object = map[string]any

func exchange(e *Event, method, url string, headers map[string]string, body any, timeout time.Duration) (http.Header, []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	data, _ := json.Marshal(body)
	if body == nil {
		data = nil
	}
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(data))
	must(err)
	req.GetBody = nil
	for k, v := range headers {
		if v != "" {
			req.Header.Set(k, v)
		}
	}
	e.Sent = now()
	res, err := web.Do(req)
	if err == nil {
		defer res.Body.Close()
		data, err = io.ReadAll(res.Body)
	}
	if e.Got = now(); err != nil {
		if strings.Contains(err.Error(), "connection refused") {
			e.Reason = "unsent"
		}
		return nil, nil
	}
	e.Status = res.StatusCode
	return res.Header, data
}

// admin calls a keeper, and does not record the event.
func (c *cluster) admin(e *Event, k node, token, method string, body, into any, timeout time.Duration) bool {
	e.Node = k.Name
	_, data := exchange(e, "POST", k.Admin+"/tollgate.v1.AdminService/"+method,
		map[string]string{"Authorization": "Bearer " + token, "Content-Type": "application/json"}, body, timeout)
	var head struct {
		Version       uint64 `json:",string"`
		Code, Message string
	}
	if e.Status != 0 {
		json.Unmarshal(data, &head)
		e.Version, e.Reason, e.Text = head.Version, head.Code, head.Message
	}
	if e.Status == 200 && into != nil {
		must(json.Unmarshal(data, into))
	}
	return e.Status == 200
}

// check makes a call whose key the model follows.
func check(e *Event, g node, sessionToken string, timeout time.Duration) *Event {
	e.Kind = "check"
	return ask(e, g, map[string]string{"Tollgate-Session": sessionToken}, timeout)
}

// ask asks a gate over HTTP, with some headers added or replaced. It uses POST, which net/http never repeats by itself.
func ask(e *Event, g node, more map[string]string, timeout time.Duration) *Event {
	if e.Node = g.Name; e.Path == "" {
		e.Path = "/"
	}
	headers := map[string]string{"Authorization": "Bearer " + e.Key, "X-Forwarded-Method": "POST", "X-Forwarded-Uri": e.Path,
		"X-Forwarded-For": "203.0.113.7"}
	maps.Copy(headers, more)
	if e.Min != 0 {
		headers["Tollgate-Min-Version"] = fmt.Sprint(e.Min)
	}
	if h, body := exchange(e, "POST", g.HTTP+"/v1/check", headers, nil, timeout); h != nil {
		e.Reason, e.GotTenant, e.GotSession = h.Get("Tollgate-Reason"), h.Get("Tollgate-Tenant"), h.Get("Tollgate-Session-Id")
		e.Version, _ = strconv.ParseUint(h.Get("Tollgate-Version"), 10, 64)
		fmt.Sscanf(h.Get("Tollgate-Window"), "api=%d", &e.Window)
		fmt.Sscanf(h.Get("RateLimit-Policy"), `"api";q=%d`, &e.Limit)
		fmt.Sscanf(h.Get("RateLimit"), `"api";r=%d`, &e.Left)
		if e.Who == "giant" {
			e.Names = []string{h.Get("RateLimit-Policy"), h.Get("Tollgate-Window")}
		}
		e.Flaw = flawIn(e, h, more["Tollgate-Session"] != "")
		fmt.Sscanf(h.Get("Retry-After"), "%d", &e.RetryAfter)
		if e.ID = h.Get("Tollgate-Decision-Id"); e.Status != 200 {
			var problem struct {
				Status        int
				Title, Reason string
				ID            string `json:"decision_id"`
			}
			json.Unmarshal(body, &problem)
			e.Failed = problem.Status != e.Status || problem.Title == "" || problem.Reason != e.Reason || problem.ID != e.ID || bytes.Contains(body, []byte(e.Key))
		}
	}
	return record(e)
}

func main() {
	out := flag.String("out", "record.jsonl", "where to write the record; the nodes' logs go beside it")
	old := flag.String("judge", "", "judge this record, and start nothing")
	bin := flag.String("bin", "bin", "the `folder` with tollgate and tollgate-lab")
	flag.Parse()
	program = filepath.Join(*bin, "tollgate")
	if *labDir != "" {
		serve()
		return
	}
	if *old == "" {
		run(*out)
	} else {
		events = load(*old)
	}
	if *doctored {
		listBlindChecks(events)
	} else if !judge(events) {
		os.Exit(1)
	}
}

func load(path string) []*Event {
	f, err := os.Open(path)
	must(err)
	defer f.Close()
	return decodeEvents(f)
}

func decodeEvents(r io.Reader) (events []*Event) {
	for d := json.NewDecoder(bufio.NewReader(r)); d.More(); {
		e := new(Event)
		must(d.Decode(e))
		events = append(events, e)
	}
	return events
}

func run(out string) {
	dir, err := os.MkdirTemp(filepath.Dir(out), "cluster")
	must(err)
	defer os.RemoveAll(dir)
	api := serveAPI()
	c, down := up(dir, "http://"+api)
	c.api = api
	func() {
		defer down()
		if *midnight > 0 {
			c.approachMidnight()
		}
		if *drift {
			c.setClocksApart()
		}
		record(&Event{Kind: "run", Reason: *profile, Text: fmt.Sprint("seed ", *seed), Sent: now(), Got: now()})
		if script := ownScripts[*profile]; script != nil {
			script(c)
		} else if *profile == "brief" {
			playBriefly(c)
		} else if *light || *profile == "farewells" {
			playLightly(c)
		} else {
			play(c)
		}
	}()
	for _, n := range append(c.keepers, c.gates...) {
		text, _ := os.ReadFile(n.Log)
		os.MkdirAll(out+".logs", 0o755)
		os.WriteFile(filepath.Join(out+".logs", strings.ReplaceAll(n.Name, "/", "-")+".log"), text, 0o644)
		e := record(&Event{Kind: "log", Node: n.Name, Sent: now(), Got: now()})
		if len(text) == 0 {
			e.Text = "no log"
		}
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
				e.Text = line
			}
		}
	}
	f, err := os.Create(out)
	must(err)
	w := bufio.NewWriter(f)
	eventsMu.Lock()
	for _, e := range events {
		json.NewEncoder(w).Encode(e)
	}
	must(w.Flush())
	f.Close()
}
