package limiter

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/quota/holder"
)

var (
	waitsMetric     = quotaMetric("waits_total", "Checks that waited for units from another gate of the region.")
	markWaitsMetric = quotaMetric("mark_waits_total", "Times that a check waited for the region's broker to grant units of a long window.")
	servedMetric    = quotaMetric("requests_served_total", "Requests from waiting checks that this gate answered, as a lender or as the holder.")
	recordsMetric   = quotaMetric("records_total", "Messages about quota that were sent, inside the region or to the rest of the world.", "scope")
	bytesMetric     = quotaMetric("bytes_total", "The size of those messages, apart from loans.", "scope")
	dealtMetric     = quotaMetric("dealt", "1 while this gate is dealt a part of each window.")
	unlinkedMetric  = quotaMetric("unlinked_neighbours", "Gates of the region that this one cannot reach, to pass units.")
	ownedMetric     = quotaMetric("owned_shards", "Shards of tenants whose units are dealt to this gate: in a large region, or because their calls are routed to it.")

	subjectBytesMetric    = quotaMetric("subject_bytes", "The memory that the counts of subjects take.")
	subjectRefusalsMetric = quotaMetric("subject_refusals_total", "Calls that were refused though their subject may have had room.", "cause")
)

func quotaMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tollgate_quota_"+name, help, labels, nil)
}

// A scrape waits for the holder for scrapeWait at most, and then reports its last figures: a gate that is stuck needs its metrics most.
const scrapeWait, maxQueuedScrapes = time.Second, 16

// holderFigures are the metrics that need the holder's lock.
type holderFigures struct {
	stats    holder.Stats
	unlinked int
}

func (q *Limiter) readFigures() holderFigures {
	askAside(&q.queuedScrapes, maxQueuedScrapes, time.After(scrapeWait), func() <-chan struct{} {
		q.mu.Lock()
		defer q.mu.Unlock()
		f := &holderFigures{stats: q.holder.Stats()}
		for _, g := range q.holder.Neighbours() {
			if !q.neighbours.linked(g.Incarnation) {
				f.unlinked++
			}
		}
		q.figures.Store(f)
		return nil
	})
	return *cmp.Or(q.figures.Load(), new(holderFigures))
}

// Collect reports the metrics of quota.
func (q *Limiter) Collect(counter func(*prometheus.Desc, uint64, ...string), gauge func(*prometheus.Desc, float64, ...string)) {
	figures := q.readFigures()
	stats := figures.stats
	counter(waitsMetric, q.waits.Load())
	counter(markWaitsMetric, q.markWaits.Load())
	counter(servedMetric, stats.Served+q.lent.Load())
	counter(recordsMetric, stats.RegionRecords+q.loanRecords.Load()+q.lent.Load(), "region")
	counter(recordsMetric, stats.WorldRecords, "world")
	counter(bytesMetric, stats.RegionSize, "region")
	counter(bytesMetric, stats.WorldSize, "world")
	subjects := q.subjects.Stats()
	counter(subjectRefusalsMetric, subjects.InDoubt, "counts_lost")
	counter(subjectRefusalsMetric, subjects.CrowdedOut, "table_full")
	gauge(subjectBytesMetric, float64(subjects.Bytes))
	gauge(dealtMetric, oneIf(q.dealt.Load()))
	gauge(ownedMetric, float64(q.table.Deal().Latest().OwnedBy(q.table.Incarnation())))
	gauge(unlinkedMetric, float64(figures.unlinked))
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
