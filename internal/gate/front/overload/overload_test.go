package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

const (
	decision = 20 * time.Microsecond
	capacity = int(time.Second / decision)
)

// A queue plays one listener with one core, on a clock of its own.
type queue struct {
	Shedder
	refusal      time.Duration
	arrived, now time.Duration
	random       *rand.Rand
}

func newQueue(refusalsPerDecision int) *queue {
	return &queue{
		Shedder: Shedder{Tenants: NewTenants(), RefusalsPerDecision: refusalsPerDecision},
		refusal: decision / time.Duration(refusalsPerDecision), random: rand.New(rand.NewPCG(1, 2)),
	}
}

// A sender makes calls with some keys. With no tenant in its verdict, each key has a tenant of its own.
type sender struct {
	rate, keys int
	verdict    policy.Verdict
	keyless    Call // what it sends if it has no keys

	shed  int
	waits []time.Duration // of the calls that were decided
}

func crowd(rate int) *sender {
	return &sender{rate: rate, keys: 1_000_000, verdict: policy.Verdict{Reason: policy.Allowed}}
}

func oneTenant(rate, keys int, id string, reason policy.Reason) *sender {
	return &sender{rate: rate, keys: keys, verdict: policy.Verdict{Reason: reason, Tenant: id}}
}

func (s *sender) wait(quantile float64) time.Duration {
	slices.Sort(s.waits)
	return s.waits[int(quantile*float64(len(s.waits)-1))]
}

func (q *queue) play(length time.Duration, senders ...*sender) {
	rate := 0
	for _, s := range senders {
		rate += s.rate
	}
	var key []byte
	for end := q.arrived + length; q.arrived < end; q.arrived += time.Second / time.Duration(rate) {
		i := 0
		for n := q.random.IntN(rate); n >= senders[i].rate; i++ {
			n -= senders[i].rate
		}
		s := senders[i]
		call := s.keyless
		if key = key[:0]; s.keys > 0 {
			key = fmt.Append(key, i, q.random.IntN(s.keys))
			call.Key = key
		}
		q.now = max(q.now, q.arrived)
		pressed := q.Begin(q.now-q.arrived, q.now)
		if pressed && q.Sheds(call.Credential()) {
			s.shed++
			q.now += q.refusal
			continue
		}
		s.waits = append(s.waits, q.now-q.arrived)
		q.now += decision
		if v := s.verdict; pressed {
			if v.Tenant == "" {
				v.Tenant = string(key)
			}
			q.Learn(key, &v)
		}
	}
}

func TestOverloadCostsOnlyTheExcess(t *testing.T) {
	for _, times := range []int{2, 5} {
		q, during, after := newQueue(25), crowd(times*capacity), crowd(capacity/2)
		q.play(3*time.Second, during)
		if kept := len(during.waits) / 3; kept < capacity*8/10 || during.wait(0.9) > 35*time.Millisecond {
			t.Errorf("at %d times %d calls a second, %d were decided, with a p90 of %v", times, capacity, kept, during.wait(0.9))
		}
		q.play(100*time.Millisecond, crowd(capacity/2))
		if q.play(time.Second, after); after.shed > 0 || after.wait(1) > time.Millisecond {
			t.Errorf("afterwards %d calls were shed, and one waited %v", after.shed, after.wait(1))
		}
	}
}

func TestFloodsAreShedBeforeOtherTenantsCalls(t *testing.T) {
	for name, floods := range map[string][]*sender{
		"one key":       {oneTenant(3*capacity, 1, "a", policy.Allowed)},
		"many keys":     {oneTenant(3*capacity, 500, "a", policy.Allowed)},
		"over a limit":  {oneTenant(3*capacity, 10, "a", policy.LimitReached)},
		"a revoked key": {oneTenant(3*capacity, 1, "victim", policy.KeyRevoked)},
		"three tenants": {oneTenant(capacity, 9, "a", policy.Allowed), oneTenant(capacity, 9, "b", policy.Allowed), oneTenant(capacity, 9, "c", policy.Allowed)},
	} {
		others, victim := crowd(capacity/4), oneTenant(capacity/20, 1, "victim", policy.Allowed)
		newQueue(10).play(3*time.Second, append(floods, others, victim)...)
		if others.shed+victim.shed > 0 || floods[0].shed == 0 || others.wait(0.8) > 25*time.Millisecond {
			t.Errorf("%s: the flood lost %d calls, and others %d and %d, with a p80 of %v", name, floods[0].shed, others.shed, victim.shed, others.wait(0.8))
		}
	}
}

func TestAClientsTestOfATokenIsNotShedWithAFlood(t *testing.T) {
	keyless := func(rate int, call Call, v policy.Verdict) *sender {
		return &sender{rate: rate, keyless: call, verdict: v}
	}
	unknown := policy.Verdict{Reason: policy.KeyUnknown}
	for name, flood := range map[string]*sender{
		"a revoked key":              oneTenant(3*capacity, 1, "a", policy.KeyRevoked),
		"anonymous callers":          keyless(3*capacity, Call{HasToken: true}, policy.Verdict{Reason: policy.Allowed, Tenant: "public"}),
		"empty keys at a middleware": keyless(3*capacity, Call{BadCredential: true, HasToken: true, HasHost: true}, unknown),
	} {
		probes := keyless(capacity/4, Call{BadCredential: true, HasToken: true}, unknown)
		if newQueue(10).play(3*time.Second, flood, probes); probes.shed > 0 || flood.shed == 0 {
			t.Errorf("%s: the flood lost %d calls, and %d tests of tokens were shed", name, flood.shed, probes.shed)
		}
	}
}

func TestAFloodTooLargeToRefuseLeavesHalfOfTheTimeForDeciding(t *testing.T) {
	q, flood, others := newQueue(2), oneTenant(10*capacity, 1, "a", policy.Allowed), crowd(capacity/4)
	q.play(time.Second/2, flood, others)
	if deciding := time.Duration(len(flood.waits)+len(others.waits)) * decision; deciding < q.now*49/100 || others.shed > 0 {
		t.Errorf("%v of %v went to deciding, and other tenants lost %d calls", deciding, q.now, others.shed)
	}
}

func TestABurstOrAStallIsNotOverload(t *testing.T) {
	q, burst, calm := newQueue(10), crowd(100*capacity), crowd(capacity/50)
	q.play(time.Millisecond, burst)
	q.play(time.Second, calm)
	q.now += 2500 * time.Millisecond
	if q.play(5*time.Second, calm); burst.shed+calm.shed > 0 {
		t.Errorf("%d calls of a burst were shed, and %d around a stall", burst.shed, calm.shed)
	}
}

func TestOneTenantsBurstIsNotAFlood(t *testing.T) {
	q, merchant := newQueue(10), oneTenant(7*capacity, 1, "a", policy.Allowed)
	for range 3 {
		q.play(20*time.Millisecond, merchant)
		q.play(time.Second, crowd(capacity/100))
	}
	if merchant.shed > 0 {
		t.Errorf("%d of its calls were shed", merchant.shed)
	}
}

func TestBurstsWithSilenceBetweenThemDoNotAddUp(t *testing.T) {
	q, merchant := newQueue(10), oneTenant(5*capacity, 1, "a", policy.Allowed)
	for range 4 {
		q.play(20*time.Millisecond, merchant)
		q.arrived += time.Second
	}
	if merchant.shed > 0 {
		t.Errorf("%d of its calls were shed", merchant.shed)
	}
}

func TestManyQueuesThatTakeTurnsAreNotTakenForStalled(t *testing.T) {
	const turn = 4 * time.Millisecond
	queues, now := slices.Repeat([]Shedder{{Tenants: NewTenants(), RefusalsPerDecision: 3}}, 64), time.Duration(0)
	for _, want := range []bool{false, true} {
		for i := range queues {
			if now += turn; (queues[i].Begin(64*turn, now) && queues[i].Sheds(nil)) != want {
				t.Fatalf("at %v, queue %d sheds: %v", now, i, !want)
			}
		}
	}
}

func BenchmarkSheds(b *testing.B) {
	s, key := Shedder{Tenants: NewTenants(), RefusalsPerDecision: 8}, []byte("tg_18ccf483_0123456789abcdef0123456789abcdef")
	s.Learn(key, &policy.Verdict{Reason: policy.Allowed, Tenant: "a"})
	s.Begin(time.Second, time.Second)
	for b.Loop() {
		s.Sheds(key)
	}
}

func TestArrivalsAgeWhatLayInTheSocket(t *testing.T) {
	const chunk, step = 4 * askEvery, askGap
	unread, quiet := 0, time.Duration(0)
	a := Arrivals{unread: func() (int, time.Duration) { return unread, quiet }}
	for i := range time.Duration(100) { // two chunks come for each that is read
		unread += chunk
		if got, want := a.Read(chunk, i*step), i/2*step; got != want {
			t.Fatalf("chunk %d came at %v, and not at %v", i, want, got)
		}
	}
	left := unread
	unread = 0
	a.Read(left, time.Second)
	if got := a.Read(1, 2*time.Second); got != 2*time.Second {
		t.Errorf("a byte that has just come is said to be from %v", got)
	}
	if quiet = time.Second; a.Read(chunk, 5*time.Second) != 4*time.Second {
		t.Error("the time before the reader had its turn is not counted")
	}
}
