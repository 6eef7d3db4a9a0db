package book

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A Line is an unbroken succession of banks in one region, each of which has the rows of the last. Lines own units.
// They are numbered from 1, and no number is used twice.
type Line uint32

// A NodeID names one incarnation of a gate or a keeper.
type NodeID uint64

// A Node is one incarnation of a gate or a keeper. The zero value is nobody.
type Node struct {
	ID            NodeID
	Name, Address string
	Keeper        bool
	// Front is set for a gate whose certificate lets it hold no units. Only a link says so, and no post does.
	Front bool
}

// NodeOf reads a message, which may be nil.
func NodeOf(n *nodev1.BankNode) Node {
	return Node{ID: NodeID(n.GetId()), Name: n.GetName(), Address: n.GetAddress(), Keeper: n.GetKeeper()}
}

// Proto returns the node as a message.
func (n Node) Proto() *nodev1.BankNode {
	return &nodev1.BankNode{Id: uint64(n.ID), Name: n.Name, Address: n.Address, Keeper: n.Keeper}
}

// A Post says who is a region's bank. It is replaced and never edited.
type Post struct {
	// Number rises by one at every change, and Tenure at every appointment. Both are zero until the epoch's first.
	Number, Tenure uint32
	Line           Line
	Bank           Node
	Backups        []Node
	// Continues is set if the line goes on from the tenure before.
	Continues bool
	// Ended has the region's earlier lines, in order. If Line is zero too, the region has been retired.
	Ended []EndedLine
	// KnownFrom is after the horizon of every node that lacks the appointment. It is set by a seal, and only if a keeper continues the line.
	KnownFrom Time

	unsealed uint64 // the index of the appointment, while that seal is awaited
}

// maxBackups bounds a post's size. A bank needs two, and more only while it replaces them.
const maxBackups = 8

// Lists reports whether a node is one of the post's backups.
func (p *Post) Lists(id NodeID) bool {
	return slices.ContainsFunc(p.Backups, func(n Node) bool { return n.ID == id })
}

var noPost = new(Post)

// Post returns a region's post. That is empty if it has had no bank, or if no region has the index.
func (b *Book) Post(region int) *Post {
	if region < 0 || region >= MaxRegions || b.posts[region] == nil {
		return noPost
	}
	return b.posts[region]
}

// appoint begins a tenure. Only an heir that has the line's rows may continue it.
func (l *Ledger) appoint(name string, a *nodev1.Appointment) {
	region, _ := l.book.Region(name)
	old, heir := l.book.Post(region), NodeOf(a.Heir)
	continues := old.Lists(heir.ID) || old.Line != 0 && a.FileTenure == old.Tenure
	if a.Post != old.Number || heir.ID == 0 || !continues && (!a.NewLine || l.book.IsRetiring(name)) {
		return
	}
	if region = l.indexRegion(name); region < 0 {
		return
	}
	old = l.book.Post(region) // which may have been a retired region's
	p := &Post{Number: old.Number + 1, Tenure: old.Tenure + 1, Line: old.Line, Bank: heir, Continues: continues, Ended: old.Ended}
	if !continues {
		l.lastLine++
		p.Line, p.Ended = l.lastLine, l.endedAfter(old)
		l.publish(headRow, 0)
	} else if heir.Keeper {
		p.unsealed = l.index
	} else if old.Lists(heir.ID) && !a.Asked {
		p.Backups = slices.DeleteFunc(slices.Clone(old.Backups), func(n Node) bool { return !n.Keeper })
	}
	l.setPost(region, p)
	l.redeal(l.isDealt) // a new line takes the place of the old
}

// list adds or drops a backup. Even if that changes nothing else, the post's number rises, so no earlier listing can follow it.
func (l *Ledger) list(region int, sender NodeID, listing *nodev1.Listing) {
	p, backup := *l.book.Post(region), NodeOf(listing.Backup)
	if p.Line == 0 || listing.Post != p.Number || sender != p.Bank.ID {
		return
	}
	p.Number++
	p.Backups = slices.DeleteFunc(slices.Clone(p.Backups), func(n Node) bool { return n.ID == backup.ID })
	if !listing.Drop && backup.ID != 0 && backup.ID != sender && len(p.Backups) < maxBackups {
		p.Backups = append(p.Backups, backup)
	}
	l.setPost(region, &p)
}

// sealPosts is timeline.seal for appointments. It returns the regions whose posts it has replaced.
func (b *Book) sealPosts(through uint64, horizon Time) (regions []uint32) {
	for region, old := range b.posts {
		if old != nil && old.unsealed != 0 && old.unsealed <= through {
			p := *old
			p.unsealed, p.KnownFrom = 0, horizon+1
			b.posts[region], regions = &p, append(regions, uint32(region))
		}
	}
	return regions
}

func (l *Ledger) setPost(region int, p *Post) {
	l.book.posts[region] = p
	l.publish(postRow, uint32(region))
}

// indexRegion returns a region's index, giving it one if it has none. It returns -1 for "", and if none is free.
func (l *Ledger) indexRegion(name string) int {
	b := l.book
	region, known := b.Region(name)
	if known || name == "" {
		return region
	}
	if len(b.regions) < MaxRegions {
		region, b.regions = len(b.regions), append(b.regions, name)
	} else if region = b.retiredRegion(); region >= 0 {
		b.regions = slices.Clone(b.regions)
		b.regions[region] = name
		l.setPost(region, b.vacated(region))
	} else {
		return -1
	}
	l.publish(headRow, 0)
	return region
}

// retiredRegion returns an index that a new region may take, or -1. A region that may yet return with units is the last to lose its own.
func (b *Book) retiredRegion() int {
	found := -1
	for region, name := range b.regions {
		p := b.Post(region)
		if !b.IsRetiring(name) || p.Line != 0 || p.isWindingUp(b.time) {
			continue
		} else if !p.HasUnits() {
			return region
		} else if found < 0 {
			found = region
		}
	}
	return found
}

// vacated returns the post that a new region takes over. It keeps the ended lines, since what they have spent and lost still counts.
// Files name their lines by tenure, and a region may come back at another index. So no tenure that has been used means anything there.
func (b *Book) vacated(region int) *Post {
	old := b.Post(region)
	p := &Post{Number: old.Number + 1, Ended: slices.Clone(old.Ended)}
	for i := range p.Ended {
		p.Ended[i].Tenure = 0
	}
	for other := range b.regions {
		p.Tenure = max(p.Tenure, b.Post(other).Tenure+1)
	}
	return p
}
