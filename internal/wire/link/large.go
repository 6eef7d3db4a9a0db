package link

import (
	"fmt"
	"net"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A gate's key may be stolen, so this file bounds the memory that a gate's messages take once they are decoded.
// A bound on their bytes is not enough: an empty member of a list has two bytes, and decodes to over a hundred.

const (
	// maxGateItems is several times the most that a gate puts in one message, and decodes to about 10 MB.
	maxGateItems = 1 << 16
	// packedPerItem is how many bytes of packed numbers can take as much memory as an item.
	packedPerItem = 16

	// largeMessage is the size from which a message under a shared certificate waits for a place. A lane has
	// maxGateConns places, so all who share a certificate can hold no more such messages than one gate can.
	largeMessage = 16 << 10
)

// checkItems fails if a gate's message holds too many items to decode.
func checkItems(b []byte, m proto.Message) error {
	if len(b) <= 2*maxGateItems {
		return nil
	}
	if n := countItems(b, m.ProtoReflect().Descriptor()); n > maxGateItems {
		return fmt.Errorf("%w: it holds %d items, and a gate's may hold %d", ErrTooLarge, n, maxGateItems)
	}
	return nil
}

// countItems counts the members of lists and maps, at every depth. No message between nodes holds one of its
// own type, so the depth is small. It stops at anything malformed, as decoding will.
func countItems(b []byte, message protoreflect.MessageDescriptor) (n int) {
	for len(b) > 0 {
		number, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			break
		}
		field := message.Fields().ByNumber(number)
		if field != nil && field.Cardinality() == protoreflect.Repeated {
			n++
		}
		switch {
		case field == nil || kind != protowire.BytesType:
		case field.Message() != nil:
			_, _, tagSize := protowire.ConsumeTag(b)
			inner, _ := protowire.ConsumeBytes(b[tagSize:])
			n += countItems(inner, field.Message())
		case field.IsPacked():
			n += size / packedPerItem
		}
		b = b[size:]
	}
	return n
}

// A place is a Conn's claim on the places for large messages. Conn.receiving guards it.
type place struct {
	places chan struct{} // has a value for each that is taken; nil unless the peer's certificate is shared
	held   bool
}

// take waits for a place, if a message of this size needs one. It is held until the next message is asked for.
func (p *place) take(size int, closed <-chan struct{}) error {
	if p.places == nil || size < largeMessage {
		return nil
	}
	select {
	case p.places <- struct{}{}:
		p.held = true
		return nil
	case <-closed:
		return net.ErrClosed
	}
}

func (p *place) release() {
	if p.held {
		<-p.places
		p.held = false
	}
}

// usePlaces gives up any place that the Conn holds, and has it take its next ones from places, which may be nil.
func (c *Conn) usePlaces(places chan struct{}) {
	c.receiving.Lock()
	defer c.receiving.Unlock()
	c.place.release()
	c.place.places = places
}
