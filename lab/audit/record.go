package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// An instant is Unix nanoseconds on the client's clock.
type instant = time.Duration

func now() instant { return instant(time.Now().UnixNano()) }

// A record is all that clients sent and got. The judge reads nothing else.
type record struct {
	Calls    []*call
	Edits    []*edit
	Sessions []*session
	Reads    []read
	Fences   []fence
	Faults   []fault
	Darks    []dark
	Details  []detail
	Undos    []*edit
	Whys     []why
	Glimpses []glimpse
	Bills    []bill
	Interim  []interimBill
	Billed   map[string]int // calls that were sent for each tenant whose usage is checked, answered or not

	Calm        bool          // nothing was harmed
	Flooded     string        // a gate that was sent more than it can decide
	Stepped     bool          // the client's clock stepped, so it says nothing about the gates'
	ClockError  time.Duration // between the client and the gates
	CrashesFrom instant       // if others cause the faults, from when any node may crash
	Earlier     bool          // each node ran an earlier build until it was upgraded
	Platform    bool          // the traffic had plans, buckets and the rest of platform.go
	Stuck       []string      // what did not come back after a repair
}

// A question is a call to be decided.
type question struct {
	Key, Session, Method, URI, IP string
	Amount, Currency, MaxWait     string `json:",omitempty"`
	MinVersion                    uint64 `json:",omitempty"`
	Malformed                     bool   `json:",omitempty"` // the documents say that this gets a 400
}

// A call is a question and its answer, or a look at /readyz.
type call struct {
	question
	Readyz, Streamed, Envoy bool `json:",omitempty"`
	exchange
	Run     string // names a stretch in which the gate cannot have restarted, if one is known
	Version uint64
	Header  map[string]string // the documented ones
	Problem problem
}

// An exchange is one request to one node. A Status of zero means no answer.
type exchange struct {
	Node      string
	Conn      string
	Sent, Got instant
	Status    int
}

// A problem is an RFC 9457 body.
type problem struct {
	Status                  int
	Title, Decision, Reason string
}

func (c *call) reason() string { return c.Header["Tollgate-Reason"] }

// decided reports whether the answer is one that a policy gave.
func (c *call) decided() bool {
	return !c.Readyz && c.Status != 0 && c.Status != 400 && c.Status != 503
}

// An edit is one Apply, with every attempt at it.
type edit struct {
	ID      string
	Changes []change
	Refusal string `json:",omitempty"` // the code that it must get, if it must not succeed
	Undoes  uint64 `json:",omitempty"` // for an Undo, whose changes the judge works out
	Tries   []try
}

type try struct {
	exchange
	Version       uint64
	Code, Message string `json:",omitempty"`
}

// ack is the first try to succeed. Its version is zero if none did.
func (e *edit) ack() (first try) {
	for _, t := range e.Tries {
		if t.Status == 200 && (first.Status == 0 || t.Got < first.Got) {
			first = t
		}
	}
	return first
}

// sent is when the edit first left the client.
func (e *edit) sent() instant {
	first := e.Tries[0].Sent
	for _, t := range e.Tries {
		first = min(first, t.Sent)
	}
	return first
}

// A change has the admin API's JSON form.
type change struct {
	PutTenant     *entity `json:"putTenant,omitempty"`
	SuspendTenant *entity `json:"suspendTenant,omitempty"`
	ResumeTenant  *entity `json:"resumeTenant,omitempty"`
	PutKey        *entity `json:"putKey,omitempty"`
	ExpireKey     *entity `json:"expireKey,omitempty"`
	RevokeKey     *entity `json:"revokeKey,omitempty"`
	PutRule       *entity `json:"putRule,omitempty"`
	DeleteRule    *entity `json:"deleteRule,omitempty"`
	PutLimit      *limit  `json:"putLimit,omitempty"`
	DeleteLimit   *limit  `json:"deleteLimit,omitempty"`
	PutPlan       *plan   `json:"putPlan,omitempty"`
}

// An entity is a tenant, a key or a rule.
type entity struct {
	ID             string    `json:"id"`
	Tenant         string    `json:"tenant,omitempty"`
	AllowByDefault bool      `json:"allowByDefault,omitempty"`
	Scopes         []string  `json:"scopes,omitempty"`
	ExpiresAt      time.Time `json:"expiresAt,omitzero"`
	KeepSooner     bool      `json:"keepSooner,omitempty"`
	Cedar          string    `json:"cedar,omitempty"`
	Shadow         bool      `json:"shadow,omitempty"`
	Plan           *string   `json:"plan,omitempty"`
}

type limit struct {
	Tenant     string `json:"tenant,omitempty"`
	Name       string `json:"name"`
	Limit      int64  `json:"limit,omitempty"`
	Seconds    int64  `json:"windowSeconds,omitempty"`
	Cost       int64  `json:"cost,omitempty"`
	Key        string `json:"key,omitempty"`
	Method     string `json:"method,omitempty"`
	PathPrefix string `json:"pathPrefix,omitempty"`
	Shadow     bool   `json:"shadow,omitempty"`
	Burst      int64  `json:"burst,omitempty"`
	Month      bool   `json:"calendarMonth,omitempty"`
}

// A session is an attempt to start one, and the attempts to end it.
type session struct {
	Key, ID, Token string
	TTL            time.Duration
	ExpiresAt      time.Time
	Start          try
	Ends           []try
}

// A read is a GetKey that was answered.
type read struct {
	exchange
	KeyID   string
	Version uint64
	Revoked bool
}

// A fence is an Enforce that returned.
type fence struct {
	Version uint64
	At      instant
}

type detail struct{ What, Got, Want string }

type fault struct {
	Args        []string
	Began, Done instant
}

// A dark is a time in which a region cannot know that it is current. No region means all of them.
type dark struct {
	Region   string
	From, To instant
}

func (d dark) covers(node string) bool { return d.Region == "" || d.Region == regionOf(node) }

func regionOf(node string) string {
	region, _, _ := strings.Cut(node, "/")
	return region
}

func (r *record) save(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	return errors.Join(json.NewEncoder(z).Encode(r), z.Close(), f.Close())
}

func loadRecord(path string) (*record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	r := new(record)
	return r, json.NewDecoder(z).Decode(r)
}
