package admin

import (
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// strictJSON is a codec, by its name. Connect's own skips the fields that it does not know,
// and would take a key with a misspelt "expiresAt" for one that never expires.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (strictJSON) Unmarshal(body []byte, m any) error {
	if len(body) == 0 {
		return nil
	}
	err := protojson.Unmarshal(body, m.(proto.Message))
	if request, isApply := m.(*v1.ApplyRequest); isApply && err != nil {
		return blameChange(body, err)
	} else if isApply {
		keepZeroCosts(body, request)
	}
	return err
}

// blameChange adds to err the position of the first change that cannot be read, if there is one.
func blameChange(body []byte, err error) error {
	var request struct{ Changes []json.RawMessage }
	if json.Unmarshal(body, &request) == nil {
		for i, change := range request.Changes {
			if protojson.Unmarshal(change, new(v1.Change)) != nil {
				return fmt.Errorf("changes[%d]: %w", i, err)
			}
		}
	}
	return err
}

// strictProto is the binary codec, as strict. A client built from a newer API must not be told that a
// change was saved when this keeper ignored a part of it.
type strictProto struct{}

func (strictProto) Name() string { return "proto" }

func (strictProto) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (strictProto) Unmarshal(body []byte, m any) error {
	err := known.Unmarshal(body, m.(proto.Message))
	if apply, ok := m.(*v1.ApplyRequest); ok && err != nil {
		for i, c := range apply.Changes {
			if err := known.Check(c); err != nil {
				return fmt.Errorf("changes[%d]: %w", i, err)
			}
		}
	}
	return err
}
