package keeper

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The leader tells the log which regions to deal. A mistake here leaves units where nobody uses them, and can never make any.

const (
	// undealAfter is how long a region stays dealt once no keeper hears its bank. It outlasts a takeover.
	undealAfter = 2 * time.Second
	// undealSilentAfter holds in its place if the region's keepers are silent too. It is then most likely dead or cut off,
	// and its tenants are calling elsewhere. A gate that is left has this long to be appointed, which counts as being heard.
	undealSilentAfter = time.Second
	// settleFor is how long a new leader undeals nobody, since its lanes may be as new.
	settleFor = time.Second
	// gatherFirstFor is how long the first region to serve waits for the others. It would get the whole of every open window and new bucket.
	gatherFirstFor = 2 * time.Second
	// gatherCarriedFor holds in its place after a migration, while a region that had gates is missing. A later deal would spill most of what buckets have saved.
	gatherCarriedFor = 30 * time.Second
)

// A dealer is what the leader remembers. Only banks.run uses it, but for the two flags.
type dealer struct {
	// These are times awake.
	heardAt     [book.MaxRegions]time.Duration // until when the last word of each region's bank held
	leadsSince  time.Duration                  // zero unless this keeper leads
	firstServed time.Duration                  // zero unless nobody is dealt, and some region serves

	tenures [book.MaxRegions]uint32 // as last seen
	silent  [book.MaxRegions]bool   // the region has keepers, and none is heard

	// The log keeps trying with what it has been given, so there is never more than one of each in it.
	sealInLog, presenceInLog atomic.Bool
}

// lead submits a seal and a list of regions, if this keeper leads and they are due. heard is as heardHere returns it.
func (b *banks) lead(d *dealer, heard []uint32) {
	now, status, summary := b.clock.Awake(), b.log.RecentStatus(), b.store.Book()
	serving := b.heardAnywhere(heard, now, (*bankPeer).hearsBank)
	for _, region := range serving {
		d.heardAt[region] = max(d.heardAt[region], now)
	}
	// Hearsay is older, so it keeps a region dealt only while it lasts, and a dead one is undealt no later for it.
	serving = b.heardAnywhere(serving, now, (*bankPeer).hearsOfBank)
	for region, post := range summary.Posts {
		if post.Tenure != d.tenures[region] {
			d.tenures[region], d.heardAt[region] = post.Tenure, now+heardFor
		}
		d.silent[region] = keepersAreSilent(status, summary.Regions[region])
	}
	if status.Leader != b.cfg.Name {
		d.leadsSince, d.firstServed = 0, 0
		return
	} else if d.leadsSince == 0 {
		d.leadsSince = now
	}

	if summary.LastUnsealed != 0 && !d.sealInLog.Load() {
		if s := b.log.Seal(summary.LastUnsealed); s.Through >= summary.FirstUnsealed {
			d.sealInLog.Store(true)
			seal := &nodev1.BookSeal{Through: s.Through, Horizon: s.Horizon}
			b.submit(&nodev1.BankCommand{Epoch: s.Epoch, Seal: seal}, replog.Urgent, func() { d.sealInLog.Store(false) })
		}
	}

	allServe := true
	for _, m := range status.Members {
		region, _ := summary.Post(pki.Region(m.Name))
		allServe = allServe && slices.Contains(serving, uint32(region))
	}
	if d.awaitsCarried(summary, serving, now) {
		return
	}
	if regions, changed := d.choose(summary.Deal, serving, allServe, now); changed && d.presenceInLog.CompareAndSwap(false, true) {
		c := &nodev1.BankCommand{Epoch: summary.Epoch, Presence: &nodev1.BankPresence{Regions: regions}}
		b.submit(c, replog.Urgent, func() { d.presenceInLog.Store(false) })
	}
}

// awaitsCarried reports whether a migrated cluster's first deal should wait for a region.
func (d *dealer) awaitsCarried(summary *book.Summary, serving []uint32, now time.Duration) bool {
	if summary.Deal.Number != 0 || len(serving) == 0 {
		return false
	}
	d.firstServed = cmp.Or(d.firstServed, now)
	for name := range summary.Carried.GetCountedUntil() {
		if region, _ := summary.Post(name); !slices.Contains(serving, uint32(region)) {
			return now-d.firstServed < gatherCarriedFor
		}
	}
	return false
}

func keepersAreSilent(status *replog.Status, region string) (silent bool) {
	for _, m := range status.Members {
		if pki.Region(m.Name) != region {
			continue
		} else if silent = m.Silent > heardFor; !silent {
			break
		}
	}
	return silent
}

// heardAnywhere returns the regions in here, and those whose banks any other keeper hears.
func (b *banks) heardAnywhere(here []uint32, now time.Duration, hears func(*bankPeer, int, time.Duration) bool) (regions []uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for region, post := range b.store.Book().Posts {
		heard := slices.Contains(here, uint32(region))
		for _, p := range b.peers {
			heard = heard || hears(p, region, now)
		}
		if heard && post.Line != 0 {
			regions = append(regions, uint32(region))
		}
	}
	return regions
}

// choose returns the regions that should be dealt, and whether the latest deal has others. allServe is set if every region that has a keeper serves.
func (d *dealer) choose(latest *book.Deal, serving []uint32, allServe bool, now time.Duration) (regions []uint32, changed bool) {
	if !latest.Empty() || len(serving) == 0 {
		d.firstServed = 0
	} else if d.firstServed == 0 {
		d.firstServed = now
	}
	if d.firstServed != 0 && now-d.firstServed < gatherFirstFor && !allServe {
		return nil, false
	}
	for region, line := range latest.Lines {
		patience := undealAfter
		if d.silent[region] {
			patience = undealSilentAfter
		}
		isMissed := now-d.heardAt[region] > patience-heardFor && now-d.leadsSince > settleFor
		deal := slices.Contains(serving, uint32(region)) || line != 0 && !isMissed
		if changed = changed || deal != (line != 0); deal {
			regions = append(regions, uint32(region))
		}
	}
	return regions, changed
}
