package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/api/apikey"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/cli/keyfile"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// A keyReader turns what the user typed into a key's id.
type keyReader struct {
	*cli
	raw bool
	// takesNewIDs is set where the id of a key that is yet to be put makes sense. A tenant's key, which may be made of one, then counts as that.
	takesNewIDs bool
}

func (c *cli) newKeyReader(cmd *cobra.Command) *keyReader {
	k := &keyReader{cli: c}
	cmd.Flags().BoolVar(&k.raw, "raw", false, "KEY is the key itself, not its id")
	return k
}

// A keyForm is what a text looks like.
type keyForm int

const (
	plainKey keyForm = iota
	idOrKey          // 32 hex digits, which only a keeper can tell apart
	jwtOrKey         // a JWT, unless it has been imported as a key
)

var errJWT = errors.New("that looks like a JWT, and not a key: see `tollgate jwt revoke`, or `tollgate why` for one that was refused")

// parse returns the form of a text, and the id that it stands for unless a keeper shows otherwise.
func (k *keyReader) parse(text string) (string, keyForm, error) {
	form := plainKey
	if strings.HasPrefix(text, "eyJ") && jwt.HasShape([]byte(text)) {
		if form = jwtOrKey; !k.raw || len(text) > policy.MaxKey {
			return "", form, errJWT
		}
	}
	if k.raw || policy.IsGeneratedKey(text) {
		id, err := keyfile.Hash(text)
		return id.String(), form, err
	}
	id, err := policy.ParseKeyID(text)
	if err != nil {
		return "", form, errors.New("that is neither a key's id (32 hex digits) nor a generated key with a good checksum; for any other key add --raw")
	}
	return id.String(), idOrKey, nil
}

// id returns the id that a text stands for. It asks a keeper if the text's form leaves a doubt.
func (k *keyReader) id(ctx context.Context, text string) (string, error) {
	id, form, err := k.parse(text)
	if err != nil || form == plainKey {
		return id, err
	} else if form == jwtOrKey {
		return id, k.mustBeKey(ctx, id)
	}
	readings, err := k.admin.Read(ctx, []string{text})
	if err != nil {
		return "", err
	}
	if readings[0] == adminclient.AnIDAndAKey {
		return id, k.mustBeRevoked(ctx, apikey.ID(text))
	}
	if mayBeDecoy := k.takesNewIDs && readings[0] == adminclient.ATenantsKey; readings[0].IsKey() && !mayBeDecoy {
		id = apikey.ID(text)
	}
	return id, nil
}

// sumToSettle returns the SHA-256 of a text, if a keeper needs that to tell whether a key is revoked and the text is that key. Otherwise it returns "".
func sumToSettle(info *tollgatev1.KeyInfo, text string) string {
	if !info.GetMaybeRevoked() || info.GetKey().GetId() != apikey.ID(text) {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(text)))
}

// mustBeRevoked refuses digits that are one key's id and another key itself, unless that other key is revoked.
func (k *keyReader) mustBeRevoked(ctx context.Context, other string) error {
	answer, err := adminclient.Call(ctx, k.admin, adminclient.API.GetKey, &tollgatev1.GetKeyRequest{Id: other})
	if err != nil || answer.GetKey().GetRevoked() {
		return err
	}
	return fmt.Errorf("those digits are one key's id, and are also the key whose id is %s. Give that id to mean that key, or revoke it to mean the other", other)
}

// mustBeKey refuses the hash of a JWT that is not a key. A JWT has many spellings, so revoking its hash would not stop it.
func (k *keyReader) mustBeKey(ctx context.Context, ids ...string) error {
	unknown, err := k.admin.UnknownKeys(ctx, ids)
	if len(unknown) > 0 {
		return errJWT
	}
	return err
}

// idIfKey is for a flag that takes a key's id, among other things. If it was given a key, it returns that key's id, and otherwise the text.
func (k *keyReader) idIfKey(ctx context.Context, text string) (string, error) {
	if _, _, err := k.parse(text); err != nil {
		return text, nil
	}
	id, err := k.id(ctx, text)
	if strings.EqualFold(id, text) { // it may be something whose case matters
		return text, err
	}
	return id, err
}
