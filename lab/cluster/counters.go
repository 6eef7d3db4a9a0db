package cluster

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Counters are the totals that nodes keep of their work on quota, by node and then by metric.
type Counters map[string]map[string]float64

// Counters reads them from every node that answers within a second.
func (c *Cluster) Counters(ctx context.Context) Counters {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	all := Counters{}
	var scrapes sync.WaitGroup
	for name, url := range c.URLs() {
		totals := map[string]float64{}
		all[name] = totals
		scrapes.Go(func() { scrape(ctx, url+"/metrics", totals) })
	}
	scrapes.Wait()
	return all
}

func scrape(ctx context.Context, url string, totals map[string]float64) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil && strings.Contains(name, "_quota_") {
			totals[name] = value
		}
	}
}

// Since returns how much each has risen. It misses what a node did before it last died.
func (c Counters) Since(before Counters) Counters {
	risen := Counters{}
	for node, totals := range c {
		risen[node] = map[string]float64{}
		for metric, total := range totals {
			if earlier := before[node][metric]; earlier <= total {
				total -= earlier
			}
			risen[node][metric] = total
		}
	}
	return risen
}

// Sum adds up a metric over all nodes, and reports whether any of them has it.
func (c Counters) Sum(metric string) (sum float64, found bool) {
	for _, totals := range c {
		total, ok := totals[metric]
		sum, found = sum+total, found || ok
	}
	return sum, found
}
