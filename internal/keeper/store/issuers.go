package store

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Every gate holds all issuers, and all revocations of JWTs for ever. These decide what entries do, so they can change only with the format.
const (
	MaxIssuers = 1000
	// MaxJWTRevocations is for one credential, so that a stolen one cannot use up everybody's. Each takes a gate about 60 bytes.
	MaxJWTRevocations = 1_000_000
)

// IssuerThing names an issuer, apart from the keys that keepers have fetched for it.
func IssuerThing(id string) Thing { return Thing(issuers.row([]byte(id))) }

// issuerIn returns the id of the issuer that a change puts or deletes, or "".
func issuerIn(c *tollgatev1.Change) string {
	return cmp.Or(c.GetPutIssuer().GetId(), c.GetDeleteIssuer().GetId())
}

// Revokes reports whether a change revokes a key, a JWT or a subject.
func Revokes(c *tollgatev1.Change) bool { return c.GetRevokeKey() != nil || c.GetRevokeJwt() != nil }

// An Issuer is one as it stands.
type Issuer struct {
	*tollgatev1.Issuer        // as it was put; nil if there is none
	Keys               string // its Jwks, or the set that was last fetched from its JwksUrl
	Version            uint64 // that last changed either
}

// Issuer looks one up by its id.
func (r *reader) Issuer(id string) Issuer {
	value, _ := r.get(issuers.row([]byte(id)))
	return r.issuerOf(value)
}

func (r *reader) issuerOf(value []byte) Issuer {
	i := Issuer{Issuer: r.changeIn(value).GetPutIssuer(), Version: numberIn(value)}
	if i.Keys = i.GetJwks(); i.GetJwksUrl() != "" {
		fetched, _ := r.get(fetchedKeys.row([]byte(i.Id)))
		i.Keys, i.Version = string(afterNumber(fetched)), max(i.Version, numberIn(fetched))
	}
	return i
}

// Issuers lists them by id.
func (v *View) Issuers(p Page) ([]*Issuer, []byte) {
	return list(v, issuers.row(), p, func(_, value []byte) *Issuer { return new(v.issuerOf(value)) })
}

// EveryIssuer yields them by id.
func (v *View) EveryIssuer(yield func(Issuer) bool) {
	for _, value := range v.under(issuers.row()) {
		if !yield(v.issuerOf(value)) {
			return
		}
	}
}

// sendIssuer adds an issuer to an update, as gates take it.
func (r *reader) sendIssuer(u *nodev1.Update, i Issuer) {
	whole := proto.CloneOf(i.Issuer)
	whole.Jwks, whole.JwksUrl = i.Keys, ""
	u.Changes = append(u.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: whole}})
	if since := r.IssuerSince(i.Id); since != 0 {
		if u.IssuersSince == nil {
			u.IssuersSince = map[string]uint64{}
		}
		u.IssuersSince[i.Id] = since
	}
}

// IssuerSince returns the version that first put an issuer, or zero if that was before format 10.
func (r *reader) IssuerSince(id string) uint64 { return r.readNumber(issuerSinceRow(id)) }

// HasHadIssuer reports whether an issuer exists, or is known to have existed.
func (v *View) HasHadIssuer(id string) bool {
	return v.IssuerSince(id) != 0 || v.At(IssuerThing(id), v.Head.Version).Version != 0
}

func issuerSinceRow(id string) []byte { return counts.row([]byte{byte(issuers)}, []byte(id)) }

func (v *View) addIssuer(u *nodev1.Update, _, value []byte) { v.sendIssuer(u, v.issuerOf(value)) }

// vetIssuers refuses changes that would take the issuers, or their author's revocations of JWTs, past their bounds.
func (t *txn) vetIssuers(author *nodev1.Author, changes []*tollgatev1.Change) Result {
	exists := map[string]bool{} // afterwards
	for _, c := range changes {
		if id := issuerIn(c); id != "" {
			exists[id] = c.GetPutIssuer() != nil
		}
	}
	if len(exists) > 0 {
		count := t.readNumber(issuerCountRow)
		for id, will := range exists {
			if does := t.has(issuers.row([]byte(id))); will && !does {
				count++
			} else if does && !will {
				count--
			}
		}
		if count > MaxIssuers {
			return refuse(Invalid, "there would be %d issuers, and there may be %d: delete some first", count, MaxIssuers)
		}
	}
	if n := countJWTRevocations(changes); n > 0 && t.readNumber(jwtRevocationCountRow(author))+n > MaxJWTRevocations {
		return refuse(Invalid, "%s may revoke only %d JWTs and subjects in all, since every gate keeps them for ever. Nothing was revoked: use another token",
			author.GetActor(), MaxJWTRevocations)
	}
	return Result{}
}

var issuerCountRow = counts.row([]byte{byte(issuers)})

func jwtRevocationCountRow(author *nodev1.Author) []byte {
	return counts.row([]byte{byte(jwtRevocations)}, auditAccount(author))
}

func countJWTRevocations(changes []*tollgatev1.Change) (n uint64) {
	for _, c := range changes {
		if c.GetRevokeJwt() != nil {
			n++
		}
	}
	return n
}

// writeIssuers writes an edit's changes of issuers, and its revocations of JWTs. It completes each revocation with its iss,
// and one of a subject with the time that it reaches, so that the audit trail can repeat it.
func (t *txn) writeIssuers(author *nodev1.Author, e *nodev1.Edit, u *nodev1.Update) {
	changes, others := e.Changes, namesakes{t: t, spared: map[string]map[string]bool{}}
	maySpare := !slices.ContainsFunc(changes, func(c *tollgatev1.Change) bool { return issuerIn(c) != "" })
	issOf := map[string]string{} // by id, as of the change that is being written; one that this edit has deleted is still there
	for _, c := range changes {
		id := cmp.Or(issuerIn(c), c.GetRevokeJwt().GetIssuer())
		if id == "" {
			continue
		}
		if _, known := issOf[id]; !known {
			issOf[id] = t.Issuer(id).GetIssuer()
		}
		if r := c.GetRevokeJwt(); r != nil {
			var strangers *namesakes
			if isReplayed := r.Iss != ""; maySpare && !isReplayed { // today's strangers may have been kin when it was first made
				strangers = &others
			}
			t.revokeJWT(author, r, issOf[id], strangers, u)
			continue
		}
		issOf[id] = cmp.Or(c.GetPutIssuer().GetIssuer(), issOf[id])
		t.changeIssuer(id, c, e.Undoes, u)
	}
	if n := countJWTRevocations(changes); n > 0 {
		row := jwtRevocationCountRow(author)
		t.set(row, number(t.readNumber(row)+n))
	}
}

func (t *txn) changeIssuer(id string, c *tollgatev1.Change, undoes uint64, u *nodev1.Update) {
	row, count := issuers.row([]byte(id)), t.readNumber(issuerCountRow)
	old := t.Issuer(id)
	if from, to := old.GetJwksUrl(), c.GetPutIssuer().GetJwksUrl(); from != to {
		t.moveFetchedKeys(id, from, to, undoes)
	}
	// The row outlasts its issuer, so that an undo of the deletion gives the issuer its place back.
	if isNew := old.Issuer == nil && c.GetPutIssuer() != nil && undoes == 0; isNew {
		t.set(issuerSinceRow(id), number(t.entry.Index))
	}
	if c.GetPutIssuer() == nil {
		t.deleteChange(row, c, &count, u)
	} else {
		t.putChange(row, c, &count, new(nodev1.Update))
		t.sendIssuer(u, t.Issuer(id))
	}
	t.set(issuerCountRow, number(count))
}

// revokeJWT spares nobody if strangers is nil.
func (t *txn) revokeJWT(author *nodev1.Author, r *tollgatev1.JwtRevocation, iss string, strangers *namesakes, u *nodev1.Update) {
	through := int64(jwt.Always)
	if r.Jti == "" {
		through = jwt.IssuedThrough(time.UnixMilli(t.latestNow(author)))
		if r.IssuedThrough != nil {
			through = min(through, r.IssuedThrough.Seconds)
		}
		through = min(max(through, 0), math.MaxUint32)
		r.IssuedThrough = &timestamppb.Timestamp{Seconds: through}
	}
	iss = cmp.Or(r.Iss, iss)
	r.Iss = iss
	ids := jwt.RevocationIDs(r, iss)
	if strangers != nil && strangers.fileSparing(r, through, u) {
		ids = jwt.RevocationIDs(r, "")
	}
	for _, id := range ids {
		t.fileJWTRevocation(id, through, u)
	}
}

func (t *txn) fileJWTRevocation(id [idSize]byte, through int64, u *nodev1.Update) {
	row := jwtRevocations.row(id[:], number(through))
	if _, isRepeat := t.get(row); !isRepeat { // the first is why calls were refused
		t.set(row, number(t.entry.Index))
	}
	addJWTRevocation(nil, u, row[1:], nil)
}

// latestNow returns the latest that the time may be. The author's clock may be slow, and so may the log's time, just after an outage.
// But one clock that is far ahead of a majority's is wrong, and would keep a subject out until its time came.
func (t *txn) latestNow(author *nodev1.Author) clock.UnixMillis {
	switch e := t.entry; {
	case e.IsSure && author.GetTime() > e.Time+logtime.MaxStep:
		return max(e.Time, e.Steady)
	default:
		return max(e.Time, e.Steady, author.GetTime())
	}
}

func addJWTRevocation(_ *View, u *nodev1.Update, key, _ []byte) {
	if u.RevokedJwts == nil {
		u.RevokedJwts = new(nodev1.RevokedJwts)
	}
	r := u.RevokedJwts
	r.Ids, r.IssuedThrough = append(r.Ids, key[:idSize]...), append(r.IssuedThrough, uint32(numberIn(key[idSize:])))
}

// JWTRevokedAt returns the last version, up to one, that made a revocation with some id. It is zero if that is not known.
func (v *View) JWTRevokedAt(id []byte, upTo uint64) (version uint64) {
	for _, value := range v.under(jwtRevocations.row(id)) {
		if at := numberIn(value); at <= upTo {
			version = max(version, at)
		}
	}
	return version
}

// putFetchedKeys gives an issuer the keys that a keeper has found at its address. The result has no version if they stay as they are.
func (t *txn) putFetchedKeys(author *nodev1.Author, f *nodev1.FetchedKeys) Result {
	issuer := t.Issuer(f.Issuer)
	if issuer.GetJwksUrl() == "" || issuer.Version != f.Follows {
		return refuse(Precondition, "issuer %s has changed since its keys were fetched", f.Issuer)
	}
	if f.Unreachable {
		if keys := t.KeysInReserve(issuer); keys != "" && !t.areOutlasted(t.KeySetHistory(f.Issuer)) {
			return t.setFetchedKeys(author, issuer, keys, fmt.Sprintf("bring back the former keys of issuer %s, whose address fails", f.Issuer))
		}
		return t.dropUnconfirmedKeys(author, issuer)
	}
	if !t.agreeOnKeys(f, issuer.Keys) {
		return Result{}
	}
	return t.setFetchedKeys(author, issuer, f.Jwks, fmt.Sprintf("fetch the keys of issuer %s: %s", f.Issuer, strings.Join(f.Names, ", ")))
}

func (t *txn) setFetchedKeys(author *nodev1.Author, issuer Issuer, keys, summary string) Result {
	t.set(fetchedKeys.row([]byte(issuer.Id)), append(number(t.entry.Index), keys...))
	t.record(author, &tollgatev1.AuditRecord{Summary: summary}, nil, 0)
	u := new(nodev1.Update)
	issuer.Keys = keys
	t.sendIssuer(u, issuer)
	return t.publish(u)
}
