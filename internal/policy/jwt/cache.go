package jwt

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A Fingerprint stands for all the bytes of a token. It is their GMAC, under a key that only this process has. That is
// several times as fast as SHA-256, and nobody can find two tokens with the same one without seeing some. So never show one.
type Fingerprint [16]byte

var fingerprinter = func() cipher.AEAD {
	var secret [16]byte
	_, _ = rand.Read(secret[:])          // documented never to fail
	block, _ := aes.NewCipher(secret[:]) // these fail only for a wrong size
	gmac, _ := cipher.NewGCM(block)
	return gmac
}()

var nonce [12]byte

// Take makes f the fingerprint of a token.
func (f *Fingerprint) Take(token []byte) { fingerprinter.Seal(f[:0], nonce[:], nil, token) }

func (f *Fingerprint) home() uint64 { return binary.LittleEndian.Uint64(f[:]) }
func (f *Fingerprint) tag() uint64  { return binary.LittleEndian.Uint64(f[8:]) | vacated<<1 }

// A Cache holds tokens that have been verified. Reading it takes no lock, and writes nothing.
//
// It is a hash table that is at most half full. A token lies within a few slots of its home. The table grows
// as tokens come, because the collector reads all of it, and a flood of forged tokens keeps the collector busy.
type Cache struct {
	table atomic.Pointer[slots]

	mu         sync.Mutex // guards the rest, and writes to the slots
	most       int        // tokens
	held       int
	room       int // bytes
	hand       int // the next slot to sweep
	scopeLists map[string][]string
}

type slots []slot

type slot struct {
	tag   atomic.Uint64 // unused, vacated, or a part of the token's fingerprint
	token atomic.Pointer[Token]
}

const (
	unused, vacated = 0, 1

	reach       = 32   // slots from its home, within which a token lies
	firstTokens = 1024 // that the table has room for until it grows
	// sweepSlots is how many slots each Add clears of expired tokens, so that live ones are seldom pushed out for those.
	sweepSlots = 16
	// usualBytes is the least that a token counts for. One with long claims counts for what it takes.
	usualBytes = 400
	// Most tokens have one of a few lists of scopes, and share it. These bound the lists that are shared.
	sharedLists, sharedListBytes = 1024, 1024
)

// NewCache returns a cache with room for so many usual tokens.
func NewCache(tokens int) *Cache {
	c := &Cache{most: tokens, room: tokens * usualBytes, scopeLists: map[string][]string{}}
	c.table.Store(slotsFor(min(tokens, firstTokens)))
	return c
}

func slotsFor(tokens int) *slots {
	all := make(slots, 2*tokens+reach)
	offheap.UseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&all[0])), len(all)*int(unsafe.Sizeof(slot{}))))
	return &all
}

func (all slots) capacity() int { return (len(all) - reach) / 2 }

func (all slots) near(f *Fingerprint) slots {
	home, _ := bits.Mul64(f.home(), uint64(len(all)-reach))
	return all[home:][:reach]
}

// SlotAddress and then TokenAddress say what Get will read, so that a batch can fetch it ahead.
func (c *Cache) SlotAddress(f *Fingerprint) prefetch.Address {
	return prefetch.At(&c.table.Load().near(f)[0])
}

func (c *Cache) TokenAddress(f *Fingerprint) prefetch.Address {
	if s := c.table.Load().find(f); s != nil {
		return prefetch.At(s.token.Load())
	}
	return 0
}

// TokenLines is how many cache lines a token takes.
const TokenLines = (unsafe.Sizeof(Token{}) + 63) / 64

func (all slots) find(f *Fingerprint) *slot {
	near, wanted := all.near(f), f.tag()
	for i := range near {
		switch near[i].tag.Load() {
		case wanted:
			return &near[i]
		case unused:
			return nil
		}
	}
	return nil
}

// Get returns the token with a fingerprint, or nil. Ask Issuers.Backing before believing it.
func (c *Cache) Get(f *Fingerprint) *Token {
	if s := c.table.Load().find(f); s != nil {
		if t := s.token.Load(); t != nil && t.fingerprint == *f {
			return t
		}
	}
	return nil
}

// all yields every token. A nil cache has none.
func (c *Cache) all(yield func(*Token) bool) {
	if c == nil {
		return
	}
	slots := *c.table.Load()
	for i := range slots {
		if t := slots[i].token.Load(); t != nil && !yield(t) {
			return
		}
	}
}

// Add keeps a token that nobody else has seen yet, in place of any with its fingerprint. If there is no room
// it drops others, at random. now is in Unix milliseconds.
func (c *Cache) Add(f *Fingerprint, t *Token, now int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t.fingerprint = *f
	bytes := int(unsafe.Sizeof(*t)) + len(t.Principal) + len(t.Tenant) + len(t.Aliases) + 8*cap(t.basis.contests) + c.shareScopes(t)
	t.bytes = uint16(min(max(bytes, usualBytes), math.MaxUint16))
	for range sweepSlots {
		s := c.sweep()
		if old := s.token.Load(); old != nil && old.IsExpired(now) {
			c.vacate(s)
		}
	}
	if has := c.table.Load().capacity(); c.held >= has && has < c.most {
		c.grow(min(2*has, c.most))
	}
	for c.room < int(t.bytes) && c.held > 0 {
		c.vacate(c.sweep())
	}
	c.put(*c.table.Load(), t)
}

func (c *Cache) put(into slots, t *Token) {
	s := into.placeFor(&t.fingerprint)
	c.vacate(s)
	c.held, c.room = c.held+1, c.room-int(t.bytes)
	s.token.Store(t)
	s.tag.Store(t.fingerprint.tag())
}

// grow leaves the old table as it is, for those who are reading it.
func (c *Cache) grow(tokens int) {
	old, next := *c.table.Load(), slotsFor(tokens)
	c.held, c.room = 0, c.most*usualBytes
	for i := range old {
		if t := old[i].token.Load(); t != nil {
			c.put(*next, t)
		}
	}
	c.table.Store(next)
}

// sweep returns each slot in turn, in an order that is scattered. Taken in a row, they would leave the part
// of the table that is ahead of the hand too full.
func (c *Cache) sweep() *slot {
	const stride = 1<<31 - 1 // a prime, so every slot has its turn
	all := *c.table.Load()
	c.hand = int((uint64(c.hand) + stride) % uint64(len(all)))
	return &all[c.hand]
}

// placeFor returns the slot that has a fingerprint, or else the nearest that is free, or else its home.
func (all slots) placeFor(f *Fingerprint) *slot {
	if s := all.find(f); s != nil {
		return s
	}
	near := all.near(f)
	for i := range near {
		if near[i].token.Load() == nil {
			return &near[i]
		}
	}
	return &near[0]
}

func (c *Cache) vacate(s *slot) {
	if old := s.token.Load(); old != nil {
		c.held, c.room = c.held-1, c.room+int(old.bytes)
		s.tag.Store(vacated)
		s.token.Store(nil)
	}
}

// shareScopes gives a token the list of scopes that others have, if it can. It returns the bytes of a list that it has to itself.
func (c *Cache) shareScopes(t *Token) (bytes int) {
	name := strings.Join(t.Scopes, "\xff") // which no scope holds, since JSON's decoder gives UTF-8
	bytes = len(name) + cap(t.Scopes)*int(unsafe.Sizeof(name))
	switch shared, found := c.scopeLists[name]; {
	case found:
		t.Scopes = shared
	case len(c.scopeLists) < sharedLists && bytes <= sharedListBytes:
		c.scopeLists[name] = t.Scopes
	default:
		return bytes
	}
	return 0
}
