package webhook

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	lookEvery = 100 * time.Millisecond // for new events, new webhooks and a new leader
	// saveEvery bounds what webhooks add to the log, and what is sent twice after a change of leader.
	saveEvery = time.Second

	// A webhook has one page of events in memory, and up to postsAtOnce of them on their way.
	pageSize    = 128
	postsAtOnce = 16
	maxChanges  = 100

	// The pause after a failure doubles, from the first of these to the second.
	firstPause, longestPause = time.Second, time.Minute
)

// gapEvent is the kind of event that stands for those which can no longer be sent.
const gapEvent = "gap"

// A Deliverer posts every webhook's events while its keeper leads.
type Deliverer struct {
	Store  *store.Store
	Events func(*store.View, store.EventQuery) (*v1.ListEventsResponse, error)
	Poster *Poster
	Logger *slog.Logger
	Leads  func() bool
	// Save puts a webhook's cursor and failure in the log.
	Save func(context.Context, *v1.Webhook) error
}

// Run returns once ctx has ended and nothing is being posted.
func (d *Deliverer) Run(ctx context.Context, metrics prometheus.Registerer) {
	metrics.MustRegister(prometheus.CollectorFunc(d.collect))
	defer d.Poster.closeIdle()
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[uint64]context.CancelFunc{} // by the webhook's version
	var led bool
	var seen uint64 // to make or delete a webhook adds an event
	for clock.AwaitBeat(ctx, lookEvery) {
		leads, last := d.Leads(), d.Store.LastEvent()
		if leads == led && (!leads || last == seen) {
			continue
		}
		led, seen = leads, last
		wanted := map[uint64]bool{}
		for _, row := range d.webhooks() {
			version := row.Webhook.Version
			if wanted[version] = leads; leads && stops[version] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[version] = stop
				c := &courier{Deliverer: d, row: row}
				c.progress.Store(&progress{row.Webhook.Cursor, row.Webhook.Failure})
				running.Go(func() { c.deliver(ctx) })
				running.Go(func() { c.save(ctx) })
			}
		}
		for version, stop := range stops {
			if !wanted[version] {
				stop()
				delete(stops, version)
			}
		}
	}
}

func (d *Deliverer) webhooks() (rows []*nodev1.WebhookRow) {
	_ = d.Store.View(func(v *store.View) error { // a failure stops the keeper
		rows = v.Webhooks()
		return nil
	})
	return rows
}

var (
	behindMetric  = prometheus.NewDesc("tollgate_webhook_behind_events", "Events that follow the last which a webhook has been sent.", []string{"webhook"}, nil)
	failingMetric = prometheus.NewDesc("tollgate_webhook_failing", "1 while a webhook's deliveries fail.", []string{"webhook"}, nil)
)

func (d *Deliverer) collect(out chan<- prometheus.Metric) {
	for _, row := range d.webhooks() {
		w := row.Webhook
		out <- prometheus.MustNewConstMetric(behindMetric, prometheus.GaugeValue, float64(w.Behind), w.Name)
		out <- prometheus.MustNewConstMetric(failingMetric, prometheus.GaugeValue, float64(min(len(w.Failure), 1)), w.Name)
	}
}

// A courier serves one webhook.
type courier struct {
	*Deliverer
	row      *nodev1.WebhookRow       // as it was when the courier began
	progress atomic.Pointer[progress] // only deliver replaces it
}

type progress struct{ cursor, failure string }

// deliver posts page after page until ctx ends.
func (c *courier) deliver(ctx context.Context) {
	w := c.row.Webhook
	query := store.EventQuery{After: w.Cursor, Tenant: w.Tenant, Kinds: w.Kinds, Size: pageSize, MaxChanges: maxChanges}
	for ctx.Err() == nil {
		var page *v1.ListEventsResponse
		var pastGap string
		seen := c.Store.LastEvent()
		err := c.Store.ViewUntil(ctx, func(v *store.View) (err error) {
			if page, err = c.Events(v, query); err != nil {
				pastGap = v.PastGap(query.After)
			}
			return err
		})
		if errors.Is(err, store.ErrTrimmed) || errors.Is(err, store.ErrRestored) {
			c.postAll(ctx, []*v1.Event{{Kind: gapEvent, Cursor: query.After, Time: timestamppb.Now(), Summary: err.Error()}})
			query.After = pastGap
			continue
		} else if err != nil || !c.postAll(ctx, page.Events) {
			return // ctx has ended, or the disk has failed
		}
		query.After = page.Cursor
		c.progress.Store(&progress{cursor: page.Cursor})
		for !page.More && clock.Sleep(ctx, lookEvery) && c.Store.LastEvent() == seen {
		}
	}
}

// postAll reports whether the receiver has taken every event before ctx ended. After a failure it tries only one, until that is taken.
func (c *courier) postAll(ctx context.Context, events []*v1.Event) bool {
	for pause := time.Duration(0); len(events) > 0; {
		tried := len(events)
		if pause > 0 {
			tried = 1
		}
		failed, err := c.postEach(ctx, events[:tried])
		if events = append(events[tried:], failed...); ctx.Err() != nil { // so one that is never taken lets the rest of its page pass
			return false
		} else if err == nil {
			pause = 0
			continue
		}
		if last := c.progress.Load(); last.failure != err.Error() {
			c.Logger.Warn("a webhook is failing, and will be tried again", "webhook", c.row.Webhook.Name, "error", err)
			c.progress.Store(&progress{last.cursor, err.Error()})
		}
		pause = min(max(2*pause, firstPause), longestPause)
		clock.Sleep(ctx, pause-rand.N(pause/4))
	}
	return true
}

// postEach posts events, several at once, and begins no more once one has failed. It returns those that were not taken.
func (c *courier) postEach(ctx context.Context, events []*v1.Event) (left []*v1.Event, err error) {
	var posts errgroup.Group
	var hasFailed atomic.Bool
	taken := make([]bool, len(events))
	posts.SetLimit(postsAtOnce)
	for i, e := range events {
		posts.Go(func() (err error) {
			if hasFailed.Load() {
				return nil
			}
			id := store.EventID(e.Cursor)
			if e.Kind == gapEvent {
				id = "gap_" + e.Cursor
			}
			if err = c.Poster.post(ctx, c.row, id, e); err != nil {
				hasFailed.Store(true)
			}
			taken[i] = err == nil
			return err
		})
	}
	err = posts.Wait()
	for i, e := range events {
		if !taken[i] {
			left = append(left, e)
		}
	}
	return left, err
}

// save keeps the log told of the progress, apart from deliver, so that posts never wait for a majority.
func (c *courier) save(ctx context.Context) {
	w := c.row.Webhook
	saved := progress{w.Cursor, w.Failure}
	for clock.Sleep(ctx, saveEvery) {
		p := *c.progress.Load()
		if p != saved && c.Save(ctx, &v1.Webhook{Name: w.Name, Version: w.Version, Cursor: p.cursor, Failure: p.failure}) == nil {
			saved = p
		}
	}
}
