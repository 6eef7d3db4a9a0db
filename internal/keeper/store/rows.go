package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// A table is the first byte of a row's key. Each is described below as "the rest of the key → the value".
// A 0 is a zero byte, which no name holds. A number takes eight bytes, big-endian, unless the line says otherwise.
type table byte

const (
	heads           table = '!' // → Head; sorts first
	audit           table = 'a' // version → AuditRecord
	auditAccounts   table = 'A' // account → AuditAccount; and account, version → the size of that record
	overfull        table = 'B' // account → its Author; only while it has records left to drop
	bookRows        table = 'b' // as book.Ledger.Save has it → BookUpdate
	chapters        table = 'C' // → Chapters
	children        table = 'c' // parent, 0, child → nothing
	grants          table = 'g' // tenant, 0, limit → the units of all its grants; and then 0, id → version, units, the version that cancelled it or zero
	filed           table = 'D' // a Thing → nothing; only while an operator's files were the last to put it
	auditDetails    table = 'd' // version → AuditDetail, compressed
	accountNames    table = 'G' // tenant, 0, name, 0, kind of window, per → account, and when it retires if its limit is deleted
	retirements     table = 'h' // time, account → its key in accountNames
	homesDue        table = 'H' // 'a', tenant → nothing; or 'p', plan or 'z' → the last tenant that has followed its home
	events          table = 'j' // number → EventRow
	tenantEvents    table = 'o' // one of an event's readers, 0, its number → nothing
	webhooks        table = 'X' // name → WebhookRow
	formerIDs       table = 'f' // key id → the ids of keys that it replaced, as in its profile; only if there are any
	keySetHistories table = 'E' // issuer → KeySetHistory; and as in fetchedKeys for a former address
	fetchedKeys     table = 'F' // issuer → version, the key set that was fetched from its address; or issuer, 0, a former address's hash → the version that left it or that undid that, that row
	issuers         table = 'I' // id → version, Change
	jwtRevocations  table = 'J' // id, the latest iat that it refuses → version; and at iat 0 of a sparing id, the keys that it has spared
	anonymous       table = 'T' // → the tenant for calls with no credential; only if there is one
	keyIndex        table = 'i' // profile number (4 bytes), the first 4 bytes of a key's id → nothing
	keyRecords      table = 'K' // key id → version, KeyRecord; not for a key that only an import has put
	keys            table = 'k' // key id → profile number and expiry, as varints, and then perhaps importedMark
	limits          table = 'l' // tenant, 0, name → version, Change
	minutes         table = 'm' // minute → how many sessions expire in it
	counts          table = 'n' // a kind's mark, tenant → how much it has; or '+', tenant → what its tokens have added; or '?', account → the unknown ids that it has revoked; or 'I' → the issuers; or 'I', issuer → the version that first put it; or 'I', '*' → the rows of spared keys; or 'J', account → the JWTs that it has revoked
	profiles        table = 'p' // number → Profile
	profileNames    table = 'P' // tenant, 0, hash of scopes and former ids → number
	receipts        table = 'q' // generation, hash of id → Receipt
	plans           table = 'L' // id → PlanRow
	planTenants     table = 'M' // plan, 0, tenant → nothing
	planAccounts    table = 'N' // tenant → PlanAccounts; only if it has any
	planSweeps      table = 'O' // plan → PlanSweep; only while one is under way, or a slot is staged
	regionRows      table = 'Q' // name → Region; only for one that has been weighed or retired
	rules           table = 'r' // tenant, 0, id → version, Change
	rootTokens      table = 'R' // a root token's fingerprint, keeper → the entry at which it took that token, and perhaps the one at which it replaced it
	sectionEdits    table = 'S' // a section, as stampRow has it → the version that last changed it; nothing → the version at which stamps began
	sessions        table = 's' // expiry, session id → key id
	tenants         table = 't' // tenant → version, Change
	tokens          table = 'u' // hash → Token
	tokenNames      table = 'U' // name → hash
	reservations    table = 'v' // a reserved scope → nothing
	voidedClaims    table = 'V' // key id → the claim behind its revocation, if that was ever voided
	pastRows        table = 'w' // a row's key, 0, version → what that row held before that edit; empty if it did not exist
	keyClaims       table = 'W' // key id → a claim, as claims.go has it
	revocations     table = 'x' // key id → version, and perhaps a claim; apart from keys, so that putting one needs no read
	usageSheets     table = 'y' // 'h' or 'd', hour or day, id → SheetName
	usageStreams    table = 'Y' // stream → the last part that is entered, the latest day of any
	usageNodes      table = 'z' // 'k', name; or 'g', name, zero, start; or 'r', such a key, time → UsageReporter. 'b', number → UsesBucket
	endOfTables     table = 0x7f
)

// idSize is the length of a key's id and of a session's.
const idSize = 16

var errCorrupt = errors.New("a row is corrupt")

// row returns the key made of parts, or the prefix of all that begin with them.
func (t table) row(parts ...[]byte) []byte {
	key := append(make([]byte, 0, 32), byte(t))
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

// named returns the key of something that a tenant owns.
func (t table) named(tenant, name string) []byte { return t.row([]byte(tenant + "\x00" + name)) }

// number encodes an integer so that rows sort by it.
func number[N uint32 | uint64 | int64](n N) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(n))
}

// numberIn reads what number wrote, or returns zero.
func numberIn(b []byte) uint64 {
	if len(b) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(b)
}

// afterNumber returns what follows the number that b begins with, if anything does.
func afterNumber(b []byte) []byte { return b[min(8, len(b)):] }

// prefixEnd returns the lowest key above all that begin with prefix.
func prefixEnd(prefix []byte) []byte {
	end := slices.Clone(prefix)
	for end[len(end)-1] == 0xff { // this ends, since no table is 0xff
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// hash shortens a name to the size of an id.
func hash(s string) []byte {
	sum := sha256.Sum256([]byte(s))
	return sum[:idSize]
}

// appendKeyValue appends the value of a row in the table of keys, and keyValueIn reads one.
func appendKeyValue(b []byte, profile, expiry uint32) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(profile)), uint64(expiry))
}

func keyValueIn(b []byte) (profile, expiry uint32) {
	p, n := binary.Uvarint(b)
	e, _ := binary.Uvarint(b[max(n, 0):])
	return uint32(p), uint32(e)
}

// scopeSet puts scopes in the one order in which profiles hold them.
func scopeSet(scopes []string) []string { return slices.Compact(slices.Sorted(slices.Values(scopes))) }

// profileName returns the key of the row that holds a profile's number.
func profileName(tenant string, scopes []string, former []byte) []byte {
	var all []byte
	for _, scope := range scopeSet(scopes) {
		all = append(binary.AppendUvarint(all, uint64(len(scope))), scope...)
	}
	if len(former) > 0 {
		all = append(append(all, 0), former...) // no scope is empty, so the zero ends them
	}
	return profileNames.named(tenant, string(hash(string(all))))
}

// A reader looks up rows, in a View or in a batch that is being written. It keeps its first
// error and finds nothing from then on, so that callers need check only once, at the end.
type reader struct {
	lookup func(key []byte) (value []byte, found bool, err error) // the value is the caller's to keep
	err    error                                                  // the first failure; never cleared
}

// check keeps an error, unless there has been one already. It may be given nil.
func (r *reader) check(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *reader) get(key []byte) ([]byte, bool) {
	if r.err != nil {
		return nil, false
	}
	value, found, err := r.lookup(key)
	r.check(err)
	return value, found
}

func (r *reader) has(key []byte) bool {
	_, found := r.get(key)
	return found
}

// readNumber returns the number that a row begins with, or zero if there is no such row.
func (r *reader) readNumber(key []byte) uint64 {
	value, _ := r.get(key)
	return numberIn(value)
}

// read decodes a row into m, and reports whether there is one. If not, m is left empty.
func (r *reader) read(key []byte, m proto.Message) bool {
	value, found := r.get(key)
	r.decode(value, m)
	return found
}

func (r *reader) decode(value []byte, m proto.Message) {
	if err := proto.Unmarshal(value, m); err != nil {
		r.check(fmt.Errorf("%w: %w", errCorrupt, err))
	}
}

// ProfileNumber returns the number of a profile with no former ids, or zero if no key has had it.
func (r *reader) ProfileNumber(tenant string, scopes []string) uint32 {
	return uint32(r.readNumber(profileName(tenant, scopes, nil)))
}

// Profile returns the tenant and the scopes that a number stands for. They are empty if there is no such number.
func (r *reader) Profile(n uint32) *nodev1.Profile {
	profile := new(nodev1.Profile)
	r.read(profiles.row(number(n)), profile)
	return profile
}

// profileOf returns a key's profile and expiry, or nil if it was never put.
func (r *reader) profileOf(id []byte) (*nodev1.Profile, uint32) {
	value, found := r.get(keys.row(id))
	if !found {
		return nil, 0
	}
	n, expiry := keyValueIn(value)
	return r.Profile(n), expiry
}

// Tenant returns a tenant, or nil.
func (r *reader) Tenant(id string) *tollgatev1.Tenant {
	value, _ := r.get(tenants.row([]byte(id)))
	return r.changeIn(value).GetPutTenant()
}

// Rule returns a rule, or nil.
func (r *reader) Rule(tenant, id string) *tollgatev1.Rule {
	value, _ := r.get(rules.named(tenant, id))
	return r.changeIn(value).GetPutRule()
}

// Limit returns a tenant's own limit, or nil.
func (r *reader) Limit(tenant, name string) *tollgatev1.Limit {
	value, _ := r.get(limits.named(tenant, name))
	return r.changeIn(value).GetPutLimit()
}

// changeIn decodes the row of a tenant, a rule or a limit, which is a version and then the change that put it.
func (r *reader) changeIn(value []byte) *tollgatev1.Change {
	c := new(tollgatev1.Change)
	r.decode(afterNumber(value), c)
	return c
}

// Token returns the admin token with the given hash, or nil.
func (r *reader) Token(hash []byte) *tollgatev1.Token {
	token := new(tollgatev1.Token)
	if !r.read(tokens.row(hash), token) {
		return nil
	}
	return token
}

// ErrTooOld is wrapped by the error for a disk or a backup that only package migrate can read.
var ErrTooOld = errors.New("too old for this release to run in. It is intact: read `tollgate migrate --help`")

// parseHead decodes the head. It fails if the state's format is one in which this release does not run.
func parseHead(value []byte) (*nodev1.Head, error) {
	head := new(nodev1.Head)
	if err := proto.Unmarshal(value, head); err != nil {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	if head.Format > release.Format {
		return nil, fmt.Errorf("the state is in format %d, and release %s knows only up to format %d; %s", head.Format, release.Version, release.Format, replog.UpgradeAdvice)
	}
	if head.Format < release.OldestFormat {
		return nil, fmt.Errorf("the state is in format %d, which is %w", head.Format, ErrTooOld)
	}
	if err := known.Check(head); err != nil {
		return nil, fmt.Errorf("%w; %s", err, replog.UpgradeAdvice)
	}
	if head.Position == nil || head.Totals == nil {
		return nil, fmt.Errorf("%w: the head is incomplete", errCorrupt)
	}
	return head, nil
}
