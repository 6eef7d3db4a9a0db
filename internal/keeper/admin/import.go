package admin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	maxImportKeys   = 100_000
	maxImportDigest = 64
	// importDepth bounds the batches of one stream that are on their way, however small.
	importDepth = 32
	// cachedProfiles bounds a stream's profileCache.
	cachedProfiles = 500_000
)

type importStream = connect.BidiStream[v1.ImportRequest, v1.ImportResponse]

// An importWrite is a batch on its way.
type importWrite struct {
	*write
	compared store.Comparison
}

// Import loads keys in bulk. It reads ahead of its answers, since a commit takes far longer
// than a batch's worth of work.
func (s *Service) Import(ctx context.Context, stream *importStream) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	writes := make(chan importWrite, importDepth)
	read := make(chan error, 1)
	go func() {
		defer close(writes)
		read <- s.readImport(ctx, stream, writes)
	}()

	var failed error
	for w := range writes {
		r, err := w.outcome()
		if err == nil && failed == nil {
			answer := &v1.ImportResponse{Saved: r.Saved, Version: r.Version, Round: r.Round, Digest: []byte(r.Digest)}
			answer.Changed, answer.FirstChanged = uint32(w.compared.Changed), uint32(w.compared.FirstChanged)
			_ = s.read(func(v *store.View) { // the batch is saved, whatever the disk says now
				answer.Revoked, answer.FirstRevoked = v.RevokedAmong(w.command.GetImport().Keys.Ids)
			})
			err = stream.Send(answer)
		}
		if err != nil && failed == nil {
			failed = s.nameRefusedKey(err, w.command.GetImport())
			cancel()
			stopReading(ctx)
		}
	}
	if failed != nil {
		return failed
	}
	return <-read
}

// nameRefusedKey adds to the store's refusal of a batch the key that is to blame, if it can be found.
func (s *Service) nameRefusedKey(err error, batch *nodev1.Import) error {
	if batch.ComparedAt != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition {
		if _, named := s.compareBatch(batch, false); connect.CodeOf(named) == connect.CodeFailedPrecondition {
			return named
		}
	}
	return s.nameKeyWithoutTenant(err, batch)
}

// nameKeyWithoutTenant adds to the store's refusal of a batch the first key whose tenant is unknown, if there is one.
func (s *Service) nameKeyWithoutTenant(err error, batch *nodev1.Import) error {
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || refusal.Code() != connect.CodeInvalidArgument {
		return err
	}
	_ = s.read(func(v *store.View) { // the refusal stands without it
		fresh := slices.IndexFunc(batch.Fresh, func(p *v1.KeyProfile) bool { return v.Tenant(p.Tenant) == nil })
		if i := slices.Index(batch.Keys.Profiles, batch.Known+uint32(fresh+1)); fresh >= 0 && i >= 0 {
			err = refuseKey(refusal.Code(), refusal.Unwrap(), batch, i)
		}
	})
	return err
}

// refuseKey returns a refusal that names one key of a batch, so that the sender can say where that came from.
func refuseKey(code connect.Code, why error, batch *nodev1.Import, i int) error {
	refusal := connect.NewError(code, why)
	if detail, err := connect.NewErrorDetail(&v1.KeyRef{Id: policy.KeyID(batch.Keys.Ids[i*policy.IDSize:]).String()}); err == nil {
		refusal.AddDetail(detail)
	}
	return refusal
}

// readImport starts a write for each batch of a stream, in order, and passes each on to be answered.
func (s *Service) readImport(ctx context.Context, stream *importStream, writes chan<- importWrite) error {
	defaultID := rand.Text()
	known := profileCache{}
	var received uint64 // keys
	var last *write
	for {
		req, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.reauthorize(ctx, rpc.AdminServiceImportProcedure); err != nil {
			return err
		}
		if req.Id == "" { // it cannot resume, but its batches must still not leave a gap
			req.Id, req.Offset = defaultID, received
		}
		received += uint64(len(req.KeyProfiles))
		batch, err := s.packBatch(req, known)
		if err != nil {
			return err
		}
		if err := s.refuseKeysAsIDs(req); err != nil {
			return err
		}
		var compared store.Comparison
		if req.Compare {
			if compared, err = s.compareBatch(batch, req.AllowMoves); err != nil {
				return err
			}
			if !req.AllowMoves {
				batch.ComparedAt = &compared.Version
			}
		}
		for s.Store.Backlogged() && ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		command := &nodev1.Command{Kind: &nodev1.Command_Import{Import: batch}}
		last = &write{command: command, cost: store.Cost(command), follows: last}
		if err := s.start(ctx, last); err != nil {
			return err
		}
		writes <- importWrite{last, compared}
	}
}

// compareBatch refuses a batch that would give one tenant's key to another unasked. It reads every key as the batch arrives,
// so that the log, where revocations would wait, need read only those that have been put since.
func (s *Service) compareBatch(batch *nodev1.Import, allowMoves bool) (c store.Comparison, _ error) {
	if err := s.read(func(v *store.View) { c = v.CompareImport(batch) }); err != nil || c.Moved < 0 || allowMoves {
		return c, err
	}
	id := batch.Keys.Ids[c.Moved*policy.IDSize:][:policy.IDSize]
	return c, refuseKey(connect.CodeFailedPrecondition, store.BelongsTo(id, c.Owner), batch, c.Moved)
}

// packBatch checks a batch, and replaces the profiles that the store knows by their numbers. That
// halves a batch of many tenants, and spares every keeper the look-ups as it applies it.
func (s *Service) packBatch(req *v1.ImportRequest, known profileCache) (*nodev1.Import, error) {
	n := len(req.KeyProfiles)
	if len(req.KeyExpiries) == 0 {
		req.KeyExpiries = make([]uint32, n)
	}
	switch {
	case len(req.Id) > maxID:
		return nil, invalid("id: it has %d bytes, and may have %d", len(req.Id), maxID)
	case len(req.Digest) > maxImportDigest:
		return nil, invalid("digest: it has %d bytes, and may have %d", len(req.Digest), maxImportDigest)
	case len(req.PreviousDigest) > maxImportDigest:
		return nil, invalid("previousDigest: it has %d bytes, and may have %d", len(req.PreviousDigest), maxImportDigest)
	case req.Finish && n > 0:
		return nil, invalid("finish: send it in a request with no keys, once all are saved")
	case n > maxImportKeys || len(req.Profiles) > policy.MaxChanges:
		return nil, invalid("too large: a batch may have %d keys and %d profiles", maxImportKeys, policy.MaxChanges)
	case len(req.KeyIds) != n*policy.IDSize || len(req.KeyExpiries) != n:
		return nil, invalid("the batch at key %d: each key needs 16 bytes of keyIds, one of keyProfiles, and one of keyExpiries unless that is empty", req.Offset)
	}

	batch := &nodev1.Import{
		Id: req.Id, Offset: req.Offset, Round: req.Round, Digest: req.Digest, PreviousDigest: req.PreviousDigest, Finish: req.Finish,
		Keys: &nodev1.Keys{Ids: req.KeyIds, Profiles: req.KeyProfiles, Expiries: req.KeyExpiries},
	}
	numbers := make([]uint32, len(req.Profiles))
	return batch, s.Store.View(func(v *store.View) error {
		batch.Known = v.Head.Profiles
		for i, index := range req.KeyProfiles {
			if int(index) >= len(numbers) {
				return invalid("key %d: its profile is %d, and the batch has only %d", req.Offset+uint64(i), index, len(numbers))
			}
			p := req.Profiles[index]
			if numbers[index] == 0 {
				numbers[index] = known.number(v, p)
			}
			if numbers[index] == 0 {
				if err := validateProfile(p); err != nil {
					return refuseKey(connect.CodeInvalidArgument, fmt.Errorf("key %d: %w", req.Offset+uint64(i), err), batch, i)
				}
				batch.Fresh = append(batch.Fresh, p)
				numbers[index] = batch.Known + uint32(len(batch.Fresh))
			}
			batch.Keys.Profiles[i] = numbers[index]
		}
		return nil
	})
}

// A profileCache spares a stream most of its look-ups in the store. A profile's number never changes.
type profileCache map[[sha256.Size]byte]uint32

func (c profileCache) number(v *store.View, p *v1.KeyProfile) uint32 {
	b, _ := proto.Marshal(p) // it was unmarshalled a moment ago
	name := sha256.Sum256(b)
	n := c[name]
	if n == 0 {
		n = v.ProfileNumber(p.Tenant, p.Scopes)
		if n != 0 && len(c) < cachedProfiles {
			c[name] = n
		}
	}
	return n
}

// validateProfile judges a profile as it would a key that has it.
func validateProfile(p *v1.KeyProfile) error {
	key := &v1.Key{Id: policy.KeyID{}.String(), Tenant: p.Tenant, Scopes: p.Scopes}
	return errors.Unwrap(policy.Validate([]*v1.Change{{Kind: &v1.Change_PutKey{PutKey: key}}}))
}
