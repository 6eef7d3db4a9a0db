package check

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate/otlp"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/watermark"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/internal/wire/refusal"
	"github.com/tollgate/tollgate/internal/wire/ticket"
)

// A Host is the rest of the gate, as checks see it.
type Host struct {
	View     *atomic.Pointer[View] // never nil
	Versions *watermark.Waiters    // is told of each version, once the view has it
	Bank     *banklink.Driver
	Clock    *clock.Clock
	Log      *slog.Logger
}

// A Checker answers one gate's calls. It is safe for concurrent use.
type Checker struct {
	view     *atomic.Pointer[View]
	versions *watermark.Waiters
	bank     *banklink.Driver
	clock    *clock.Clock
	log      *slog.Logger

	shortName         uint32 // stands for the gate's name in the ids of refusals
	tellsKey          bool   // an allow names the key and its scopes
	cachedTokens      int    // how many verified JWTs to remember
	allowsBoundTokens bool

	decisions *decisionLog // nil unless configured
	spans     *spanQueue   // likewise

	_ [64]byte // keeps what follows off the cache lines that every check reads

	// What calls wait in. Each of these does its own locking.
	places       *Places      // for calls whose front has no places of its own
	waiting      atomic.Int32 // how many calls hold a place, here or at a front
	holds        holds
	costlyTurns  *costlyTurns
	tokenTurns   *costlyTurns // for verifying JWTs
	tokenTrust   tokenTrust
	savedTokens  savedTokens
	versionWaits slowWaits

	tickets tickets

	tallies          tallies
	claimsWarningDue atomic.Int64 // in monotonic time
}

// New returns a checker. The config must have its defaults.
func New(cfg config.Gate, h Host) (*Checker, error) {
	k := &Checker{
		view: h.View, versions: h.Versions, bank: h.Bank, clock: h.Clock, log: h.Log,
		shortName: refusal.GateName(cfg.Name), tellsKey: cfg.TellKey, cachedTokens: cfg.CachedJWTs, allowsBoundTokens: cfg.AllowBoundJWTs,
		places: NewPlaces(gatePlaces), costlyTurns: newCostlyTurns(), tokenTurns: newCostlyTurns(),
	}
	k.savedTokens.folder, k.holds.lines = cfg.Data, map[lineKey]*line{}
	k.bank.Node.WatchUnits(k.NoteUnits)
	k.tickets.region, k.tickets.ids = refusal.GateName(pki.Region(cfg.Name)), ticket.NewCounter()
	var exporter *otlp.Exporter
	if cfg.OTLP != nil {
		exporter = otlp.New(cfg.OTLP.Endpoint, cfg.Name, h.Log)
		k.spans = &spanQueue{exporter: exporter, backlog: make(chan *decision, cfg.OTLP.SpansPerSecond)}
	}
	var err error
	k.decisions, err = openDecisionLog(cfg.DecisionLog, exporter)
	return k, err
}

// Record writes the decision log and exports spans until ctx ends, and then what is left of them.
func (k *Checker) Record(ctx context.Context) {
	var running sync.WaitGroup
	if k.spans != nil {
		defer k.spans.exporter.Close()
		running.Go(func() { k.spans.export(ctx) })
	}
	if k.decisions != nil {
		running.Go(func() { k.decisions.run(ctx, k.log) })
	}
	running.Wait()
}
