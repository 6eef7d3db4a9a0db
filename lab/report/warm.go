package report

import (
	"time"

	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/verify"
)

// A cluster that has just started does not yet know where each tenant's calls land, so it works harder and refuses more.
// The main figures are therefore given twice: for the whole run, and under this prefix for the time after the warm-up.
const warm = "warm"

// warmSeconds is the scope of buckets and of windows of a second. A month that was spent would hide what those gave,
// since it overlaps every span, and is nearly always given whole in the end.
const warmSeconds = warm + ".1s"

// warmSockets is the scope of latencies from the write of a call to the read of its answer. They leave out the generator's lateness.
const warmSockets = warm + ".socket"

// ofWarmth lists the figures that have a warm twin, beside those of calls and of admission.
var ofWarmth = map[string]func(float64) string{"rate": Count, "per_cpu_second": Count, "cores": cores, "allowed_tail": duration}

func (r *run) measureWarm(f figures) {
	span := r.spans()[""]
	var regions []cell
	for _, cells := range r.calls.bySecond {
		regions = append(regions, sum(within(cells, span)))
	}
	f.calls(warm, regions...)
	for _, region := range r.calls.regions {
		if l := r.legsIn(region); l.answered != nil {
			for name, percentile := range percentiles {
				f.most(scoped(warmSockets, name), l.answered.at(percentile))
			}
		}
	}
	if r.floor != nil {
		f.floor(scoped(warm, floor), sum(within(r.floor.bySecond[0], span)))
	}
	f[scoped(warm, "allowed_tail")] = allowedTail(f[scoped(warm, scoped(floor, "p99.9"))])

	seconds := r.Seconds - span.From.Truncate(time.Second).Seconds()
	if seconds <= 0 {
		return
	}
	rate := float64(new(sum(regions)).decided()) / seconds
	f[scoped(warm, "rate")] = rate
	if used := r.Usage.coresAfter(span.From.Seconds()); used > 0 {
		f[scoped(warm, "cores")], f[scoped(warm, "per_cpu_second")] = used, rate/used
	}
}

// within returns the cells of a span, from those of each second.
func within(cells []cell, span scenario.Span) []cell {
	second := func(t time.Duration) int { return int(min(t/time.Second, time.Duration(len(cells)))) }
	return cells[second(span.From):second(span.To)]
}

// coresAfter returns the mean number of cores that the nodes used, in the intervals that lie mostly after a time.
func (u Usage) coresAfter(from float64) float64 {
	var used, seconds float64
	for i, end := range u.At {
		began := 0.0
		if i > 0 {
			began = u.At[i-1]
		}
		if (began+end)/2 < from {
			continue
		}
		seconds += end - began
		for name, series := range u.Cores {
			if name != "lab" {
				used += series[i] * (end - began)
			}
		}
	}
	return used / max(seconds, 1e-9)
}

// measureAdmissionSpans sets first_time and over_share for the windows that overlap each span, and judges whether the run counts.
func (r *run) measureAdmissionSpans(f figures) {
	v := r.Input.Verdict
	for suffix, span := range r.spans() {
		a, bySecond := v.Admission, verify.Admission{}
		for w, of := range v.ByTime {
			if begins, ends := time.Duration(w.Start*1e9-r.start), time.Duration(w.End*1e9-r.start); begins >= span.To || span.From > 0 && ends <= span.From {
				a = plus(a, of, -1)
			} else if w.End-w.Start == 1 {
				bySecond = plus(bySecond, of, 1)
			}
		}
		if suffix != "" {
			inSpan := figures{}
			inSpan.admission("", a)
			for name, value := range inSpan {
				f[name+suffix] = value
			}
			continue
		}
		f.admission(warm, a)
		f.admission(warmSeconds, bySecond)
		if f["counts"] = 0; a.FirstTime() >= countsFirstTime && a.OverShare() >= countsOverShare {
			f["counts"] = 1
		}
	}
}
