package adminclient

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	batchKeys     = 20_000
	batchProfiles = 1 << 20 // bytes
	batchesAhead  = 12
)

// A Key is one key of an import.
type Key struct {
	ID      policy.KeyID
	Tenant  string
	Scopes  []string
	Expires uint32 // Unix seconds, or zero for never
	// Relative is the text from which Expires was worked out, if that was a time from now. A later run knows the key by it.
	Relative string
	Line     int // of the input
}

// An Import streams keys to a keeper. It holds each batch until that is saved,
// so it can carry on at another keeper even if its keys come from a pipe.
type Import struct {
	ID       string              // an import with the same id resumes this one, unless it has finished
	Next     func() (Key, error) // io.EOF after the last
	Progress func(saved uint64)

	// AllowMoves gives keys to the tenants that the input names even if others have them.
	// It is off because one customer's calls would become another's in silence. Turn it on to move keys on purpose.
	// See journal/bugs/import-guessable-keys.md.
	AllowMoves bool

	read     uint64    // keys taken from Next
	inputErr error     // why there are no more
	digest   hash.Hash // of the keys taken
	encoded  []byte    // the last key, as it went into the digest
	unsaved  []*tollgatev1.ImportRequest
	saved    *tollgatev1.ImportResponse
	timeout  time.Duration
	stalled  *time.Timer
	seen     *seenKeys
	doubted  uint64 // the keys before this one have been considered for Unanswered

	// Revoked counts the keys that this run has saved and that were revoked already. If there are any, FirstRevoked is the first one's position, from zero.
	Revoked, FirstRevoked uint64

	// Changed counts the keys whose scopes or expiry this run has replaced. If there are any, FirstChanged is the first one's line.
	Changed, FirstChanged int
	// Unanswered counts the keys whose first answer never came. If they were saved, the next try compared them with themselves, so Changed may be short.
	Unanswered uint64
}

// Import runs an import, and returns how far it came. If the input has a fault,
// the keys before it are saved.
func (c *Client) Import(ctx context.Context, im *Import) (*tollgatev1.ImportResponse, error) {
	if err := checkText(&tollgatev1.ImportRequest{Id: im.ID}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	im.timeout, im.stalled = c.timeout, time.AfterFunc(c.timeout, cancel)
	defer im.stalled.Stop()
	im.digest, im.seen = sha256.New(), newSeenKeys()
	for {
		// A keeper that is cut off would hold the stream for half of the timeout. If none is found, the stream says why.
		finding, stop := context.WithTimeout(ctx, c.timeout/2)
		_ = c.FindCurrent(finding)
		stop()
		at := c.at.Load()
		err := im.stream(ctx, c.keepers[at])
		switch {
		case err == nil && im.inputErr == io.EOF:
			c.wrote.Store(true)
			return im.saved, nil
		case err == nil:
			return im.saved, im.inputErr
		case !passing(err), connect.CodeOf(err) == connect.CodeAlreadyExists: // the second may be our own finding, and no keeper's refusal
			return im.saved, im.locate(err)
		default:
			if len(im.unsaved) > 0 {
				im.Unanswered, im.doubted = im.Unanswered+im.read-max(im.doubted, im.unsaved[0].Offset), im.read
			}
			if !c.moveOn(ctx, at) {
				return im.saved, &WriteError{Unknown, err}
			}
		}
	}
}

// locate adds the line to a keeper's refusal of a key, and says what to do if another tenant has that.
func (im *Import) locate(err error) error {
	if refusal, ok := errors.AsType[*connect.Error](err); ok && len(refusal.Details()) > 0 {
		detail, _ := refusal.Details()[0].Value()
		if ref, ok := detail.(*tollgatev1.KeyRef); ok {
			id, _ := policy.ParseKeyID(ref.Id)
			key := im.seen.byID[id]
			if refusal.Code() != connect.CodeFailedPrecondition {
				return fmt.Errorf("line %d: %w", key.line, err)
			}
			return fmt.Errorf("line %d: %w: delete the line, or to give the key to this line's tenant add --allow-moves", key.line, err)
		}
	}
	return err
}

// stream asks how far the import has come, sends the rest, and marks the import finished.
func (im *Import) stream(ctx context.Context, api API) error {
	ctx, cancel := context.WithCancel(ctx)
	stream := api.Import(ctx)
	defer stream.CloseResponse()
	defer stream.CloseRequest()
	defer cancel()
	s := &proddedStream{stream: stream, cancel: cancel, id: im.ID}
	if !im.isAllSaved() {
		if err := im.sendBatches(s.send, s.receive); err != nil || !im.isAllSaved() {
			return err
		}
	}
	s.send(&tollgatev1.ImportRequest{Id: im.ID, Round: im.saved.Round, Finish: true})
	_, err := s.receive()
	return err
}

func (im *Import) isAllSaved() bool { return im.inputErr == io.EOF && len(im.unsaved) == 0 }

func (im *Import) sendBatches(send func(*tollgatev1.ImportRequest), receive func() (*tollgatev1.ImportResponse, error)) error {
	send(&tollgatev1.ImportRequest{Id: im.ID})
	for _, batch := range im.unsaved {
		send(batch)
	}
	for asking := true; asking || len(im.unsaved) > 0; asking = false {
		answer, err := receive()
		if err != nil {
			return err
		}
		if im.saved != nil && answer.Round != im.saved.Round {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("another run of import %q has finished meanwhile", im.ID))
		}
		if !im.mayBeOurs(answer) {
			return connect.NewError(connect.CodeAlreadyExists, fmt.Errorf("another run of import %q is saving other keys: give this one its own id", im.ID))
		}
		im.saved = answer
		im.Progress(answer.Saved)
		if !asking {
			if im.Revoked == 0 {
				im.FirstRevoked = im.unsaved[0].Offset + uint64(answer.FirstRevoked)
			}
			im.Revoked += uint64(answer.Revoked)
			if im.Changed == 0 && answer.Changed > 0 {
				key := im.seen.byID[policy.KeyID(im.unsaved[0].KeyIds[answer.FirstChanged*policy.IDSize:])]
				im.FirstChanged = int(key.line)
			}
			im.Changed += int(answer.Changed)
			im.unsaved = im.unsaved[1:]
		}
		for im.inputErr == nil && len(im.unsaved) < batchesAhead {
			if batch := im.nextBatch(); len(batch.KeyProfiles) > 0 {
				im.unsaved = append(im.unsaved, batch)
				send(batch)
			}
		}
	}
	return nil
}

// mayBeOurs reports whether the keys that an answer calls saved can be the first of this input.
// If they go beyond what has been read, skipSaved settles that.
func (im *Import) mayBeOurs(answer *tollgatev1.ImportResponse) bool {
	if answer.Saved > im.read {
		return im.inputErr == nil
	}
	for _, batch := range im.unsaved {
		if answer.Saved == batch.Offset+uint64(len(batch.KeyProfiles)) {
			return bytes.Equal(answer.Digest, batch.Digest)
		}
	}
	return answer.Saved == im.saved.GetSaved() && bytes.Equal(answer.Digest, im.saved.GetDigest())
}

// nextBatch reads keys until it has a batch of those that are not saved yet.
func (im *Import) nextBatch() *tollgatev1.ImportRequest {
	im.stalled.Stop() // the keeper has made room, and slow input is not its fault
	defer im.stalled.Reset(im.timeout)
	im.skipSaved()
	batch := &tollgatev1.ImportRequest{Id: im.ID, Round: im.saved.Round, Offset: im.read, PreviousDigest: []byte{}, Compare: true, AllowMoves: im.AllowMoves}
	if im.read > 0 {
		batch.PreviousDigest = im.digest.Sum(nil)
	}
	profiles, size := map[string]uint32{}, 0
	for im.inputErr == nil && len(batch.KeyProfiles) < batchKeys && size < batchProfiles {
		key, name := im.take()
		if im.inputErr != nil {
			break
		}
		profile, ok := profiles[name]
		if !ok {
			profile, size = uint32(len(profiles)), size+len(name)
			profiles[name] = profile
			batch.Profiles = append(batch.Profiles, &tollgatev1.KeyProfile{Tenant: key.Tenant, Scopes: key.Scopes})
		}
		batch.KeyIds = append(batch.KeyIds, key.ID[:]...)
		batch.KeyProfiles = append(batch.KeyProfiles, profile)
		batch.KeyExpiries = append(batch.KeyExpiries, key.Expires)
	}
	batch.Digest = im.digest.Sum(nil)
	return batch
}

// skipSaved passes over the keys that an earlier run saved, and checks that they are the same keys.
func (im *Import) skipSaved() {
	if im.read >= im.saved.Saved {
		return
	}
	for im.inputErr == nil && im.read < im.saved.Saved {
		im.take()
	}
	if im.inputErr == io.EOF || im.inputErr == nil && !bytes.Equal(im.digest.Sum(nil), im.saved.Digest) {
		im.inputErr = fmt.Errorf("the input does not begin with the %d keys that the unfinished import %q saved: give this one a new id", im.saved.Saved, im.ID)
	}
}

// take returns the next key and a name for its profile, or sets inputErr.
func (im *Import) take() (key Key, profile string) {
	if key, im.inputErr = im.Next(); im.inputErr == nil {
		im.inputErr = im.seen.add(key)
	}
	if im.inputErr != nil {
		return key, ""
	}
	im.read++
	profile = key.Tenant + "\n" + strings.Join(key.Scopes, "\n")
	im.encoded = append(im.encoded[:0], key.ID[:]...)
	if key.Relative == "" {
		im.encoded = binary.BigEndian.AppendUint32(im.encoded, key.Expires)
	} else { // the zero after the four is the length of no profile
		im.encoded = fmt.Appendf(append(im.encoded, 0, 0, 0, 0, 0), "%q", key.Relative)
	}
	im.encoded = binary.AppendUvarint(im.encoded, uint64(len(profile)))
	im.encoded = append(im.encoded, profile...)
	im.digest.Write(im.encoded)
	return key, profile
}
