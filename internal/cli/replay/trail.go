package replay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A Trail is how some audit records left each thing that they touched. A nil rule, limit, plan or issuer was deleted.
type Trail struct {
	revokedKeys map[string]bool
	claims      []*v1.VoidedClaim // behind the revocations that were voided
	keys        map[string]*v1.Key
	expiries    map[string]*timestamppb.Timestamp // nil for never
	beforeGrace map[grace]*timestamppb.Timestamp  // the key's own expiry
	keyVersions map[string]uint64                 // that last put or expired each
	undone      map[grace]uint64                  // for an expiry that an undo brought back from before the trail, the version that it undid
	heirs       map[string]bool                   // the keys that were put in place of others
	revokedJWTs []*v1.JwtRevocation               // each of a subject has the time that it reached, so it reaches no further now
	tokens      map[string]uint64                 // the version that last revoked each name
	webhooks    map[string]uint64                 // the version that last deleted each
	tenants     map[string]*tenantTrail           // "" has the rules for all
	plans       map[string]*v1.Plan
	issuers     map[string]*v1.Issuer
	fetchedKeys map[string]string // by issuer, the names of the signing keys that were last fetched, joined by ", "
	reserved    map[string]bool
	grants      []*v1.Change // those that made or cancelled one, in order

	last       uint64   // the latest record's version
	lastImport uint64   // its version, or zero
	gaps       []string // in sentences, what the records lack
}

// A tenantTrail has nil for each setting that the records did not touch.
type tenantTrail struct {
	suspended                 bool
	allowByDefault, anonymous *bool
	plan, parent              *string
	// mayHideAnonymous is set if the tenant was put in a record that a release without that field may have printed.
	mayHideAnonymous bool
	rules            map[string]*v1.Rule
	limits           map[string]*v1.Limit
}

// Read takes what `tollgate audit --json` printed. If it can read some records, the rest become gaps.
func Read(text io.Reader) (*Trail, error) {
	t := newTrail()
	var records []*v1.AuditRecord
	for lines := json.NewDecoder(text); ; {
		var line json.RawMessage
		record := new(v1.AuditRecord)
		err := lines.Decode(&line)
		if err == io.EOF {
			break
		} else if err == nil {
			err = protojson.Unmarshal(line, record)
		}
		if err != nil {
			err = fmt.Errorf("record %d is not as this release's `tollgate audit --json` prints one: %w", len(records)+1, err)
			isOfNewerRelease := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(line, record) == nil && record.Actor != ""
			if !isOfNewerRelease && len(records) == 0 {
				return nil, err
			} else if !isOfNewerRelease {
				t.gaps = append(t.gaps, fmt.Sprint(err, "; the rest of the file was not read"))
				break
			}
			t.gaps = append(t.gaps, err.Error())
		}
		records = append(records, record)
	}
	if len(records) == 0 {
		return nil, errors.New("it holds no record, so the command that wrote it may have failed; if nothing was revoked since the backup, run `tollgate replay --none-missing`")
	}
	slices.SortFunc(records, func(a, b *v1.AuditRecord) int { return cmp.Compare(a.Version, b.Version) })
	for _, r := range records {
		t.addRecord(r)
	}
	return t, nil
}

func newTrail() *Trail {
	return &Trail{
		revokedKeys: map[string]bool{}, keys: map[string]*v1.Key{}, expiries: map[string]*timestamppb.Timestamp{}, keyVersions: map[string]uint64{},
		beforeGrace: map[grace]*timestamppb.Timestamp{}, undone: map[grace]uint64{}, heirs: map[string]bool{}, tokens: map[string]uint64{}, fetchedKeys: map[string]string{},
		tenants: map[string]*tenantTrail{}, plans: map[string]*v1.Plan{}, issuers: map[string]*v1.Issuer{}, reserved: map[string]bool{}, webhooks: map[string]uint64{},
	}
}

func (t *Trail) addRecord(r *v1.AuditRecord) {
	t.last = r.Version
	if r.RecordsDropped > 0 || r.ChangesOmitted > 0 {
		t.gaps = append(t.gaps, fmt.Sprintf("the trail lacks changes by %s up to version %d, so keys that those ended may work again", r.Actor, r.Version))
	}
	var name string
	if _, err := fmt.Sscanf(r.Summary, "revoke admin token %q", &name); err == nil {
		t.tokens[name] = r.Version
	} else if _, err := fmt.Sscanf(r.Summary, "delete webhook %q", &name); err == nil {
		t.webhooks[name] = r.Version
	}
	if fetch, ok := strings.CutPrefix(r.Summary, "fetch the keys of issuer "); ok {
		issuer, names, _ := strings.Cut(fetch, ": ")
		t.fetchedKeys[issuer] = names
	}
	if r.KeysImported > 0 {
		t.lastImport = r.Version
	}
	t.addGraces(r)
	allAreKnown := true
	for _, change := range r.Changes {
		allAreKnown = t.addChange(r, change) && allAreKnown
	}
	for _, key := range r.ImportedSince {
		t.keys[key.Id], t.expiries[key.Id] = key, key.ExpiresAt
	}
	for _, claim := range r.VoidedSince {
		delete(t.revokedKeys, strings.ToLower(claim.Id))
		if claim.Mark != "" {
			t.claims = append(t.claims, claim)
		}
	}
	if !allAreKnown {
		t.gaps = append(t.gaps, fmt.Sprintf("version %d (%s) has changes that this command, or the one that saved the trail, is too old to know: make them again", r.Version, r.Summary))
	}
}

func (t *Trail) addChange(r *v1.AuditRecord, change *v1.Change) (isKnown bool) {
	switch c := change.Kind.(type) {
	case *v1.Change_RevokeKey:
		t.revokedKeys[strings.ToLower(c.RevokeKey.Id)] = true
	case *v1.Change_PutKey:
		id := strings.ToLower(c.PutKey.Id)
		t.keys[id], t.expiries[id], t.keyVersions[id] = c.PutKey, c.PutKey.ExpiresAt, r.Version
		t.heirs[id] = t.heirs[id] || c.PutKey.Replaces != ""
	case *v1.Change_ExpireKey:
		id, at := strings.ToLower(c.ExpireKey.Id), c.ExpireKey.ExpiresAt
		if c.ExpireKey.KeepSooner {
			at = sooner(at, t.expiries[id])
		}
		t.expiries[id], t.keyVersions[id] = at, r.Version
	case *v1.Change_PutTenant:
		t.tenant(c.PutTenant.Id).addPut(r, c.PutTenant)
	case *v1.Change_SuspendTenant:
		t.tenant(c.SuspendTenant.Id).suspended = true
	case *v1.Change_ResumeTenant:
		t.tenant(c.ResumeTenant.Id).suspended = false
	case *v1.Change_PutRule:
		c.PutRule.ByTenant = c.PutRule.ByTenant || r.ActorTenant != ""
		t.tenant(c.PutRule.Tenant).rules[c.PutRule.Id] = c.PutRule
	case *v1.Change_DeleteRule:
		t.tenant(c.DeleteRule.Tenant).rules[c.DeleteRule.Id] = nil
	case *v1.Change_PutLimit:
		t.tenant(c.PutLimit.Tenant).limits[c.PutLimit.Name] = c.PutLimit
	case *v1.Change_DeleteLimit:
		t.tenant(c.DeleteLimit.Tenant).limits[c.DeleteLimit.Name] = nil
	case *v1.Change_GrantUnits, *v1.Change_CancelGrant:
		t.grants = append(t.grants, change)
	case *v1.Change_PutPlan:
		t.plans[c.PutPlan.Id] = c.PutPlan
	case *v1.Change_DeletePlan:
		t.plans[c.DeletePlan.Id] = nil
	case *v1.Change_ReserveScope:
		t.reserved[c.ReserveScope.Scope] = true
	case *v1.Change_ReleaseScope:
		delete(t.reserved, c.ReleaseScope.Scope)
	case *v1.Change_PutIssuer:
		t.issuers[c.PutIssuer.Id] = c.PutIssuer
	case *v1.Change_DeleteIssuer:
		t.issuers[c.DeleteIssuer.Id] = nil
	case *v1.Change_RevokeJwt:
		c.RevokeJwt.Iss = cmp.Or(c.RevokeJwt.Iss, t.issuers[c.RevokeJwt.Issuer].GetIssuer()) // records have it only since format 10
		t.revokedJWTs = append(t.revokedJWTs, c.RevokeJwt)
	default:
		return false
	}
	return true
}

func (t *Trail) tenant(id string) *tenantTrail {
	if t.tenants[id] == nil {
		t.tenants[id] = &tenantTrail{rules: map[string]*v1.Rule{}, limits: map[string]*v1.Limit{}}
	}
	return t.tenants[id]
}

func (t *tenantTrail) addPut(r *v1.AuditRecord, put *v1.Tenant) {
	if !put.KeepDefault {
		t.allowByDefault = &put.AllowByDefault
	}
	t.anonymous, t.plan, t.parent = cmp.Or(put.Anonymous, t.anonymous), cmp.Or(put.Plan, t.plan), cmp.Or(put.Parent, t.parent)
	t.mayHideAnonymous = put.Anonymous == nil && (t.mayHideAnonymous || r.LatestTime == nil) // both fields came with one release
}

// sooner takes nil for never.
func sooner(a, b *timestamppb.Timestamp) *timestamppb.Timestamp {
	if a == nil || b != nil && b.Seconds < a.Seconds {
		return b
	}
	return a
}
