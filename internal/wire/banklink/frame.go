package banklink

import (
	"errors"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Frame is one message on a lane. Its first byte is its kind. Its bytes are only lent.
type Frame []byte

// A Kind says what the rest of a frame is.
type Kind byte

const (
	damaged  Kind = iota
	forNode       // a message for the node at the other end
	Mail          // the indexes of the sender's region and the receiver's, and a message for the receiver's bank
	Hello         // a BankHello
	Command       // a BankCommand
	Presence      // a BankPresence
	Survey        // a Survey, or the answer to one
	Hearsay       // a BankPresence, of the banks that the sender or any keeper which it hears from has heard
)

const (
	// maxFrame bounds what a peer can make a node read at once.
	maxFrame = 4 << 20
	// maxBacklog is how much a peer may leave unread. It is several seconds of the busiest link.
	maxBacklog = 32 << 20
	maxAddress = 255
)

// ErrOutOfPlace is for a frame that is damaged, or that its sender may not send.
var ErrOutOfPlace = errors.New("a message is damaged or out of place")

// Kind returns the frame's kind, or none of the exported ones if it is too short.
func (f Frame) Kind() Kind {
	if len(f) == 0 || Kind(f[0]) == Mail && len(f) < 3 {
		return damaged
	}
	return Kind(f[0])
}

// Mail reads a frame of that kind. A keeper never believes a gate's from.
func (f Frame) Mail() (from, to int, msg []byte) { return int(f[1]), int(f[2]), f[3:] }

// Decode reads a frame that holds a protobuf message, and leaves out what this release does not know.
func (f Frame) Decode(m proto.Message) error {
	const maxDecoded = 256 << 10 // an empty member of a list takes fifty times its bytes
	if len(f) > maxDecoded {
		return link.ErrTooLarge
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(f[1:], m)
}

// Prepare sets a lane up, so that no send on it waits. A send that fails closes the lane, which its reader then sees.
func Prepare(conn *link.Conn) {
	conn.LimitMessages(maxFrame)
	conn.NeverWait(maxBacklog)
}

// SendMail sends a frame of mail.
func SendMail(conn *link.Conn, from, to int, msg []byte) {
	_ = conn.SendJoined([]byte{byte(Mail), byte(from), byte(to)}, msg)
}

// Send sends a frame that holds a protobuf message.
func Send(conn *link.Conn, kind Kind, m proto.Message) {
	if b, err := proto.Marshal(m); err == nil {
		_ = conn.SendJoined([]byte{byte(kind)}, b)
	}
}

// Greet prepares a lane and exchanges hellos. All that it returns of the peer, but for the ID and the address, is from its certificate.
func Greet(conn *link.Conn, ours *nodev1.BankHello) (peer book.Node, ok bool) {
	Prepare(conn)
	Send(conn, Hello, ours)
	theirs := new(nodev1.BankHello)
	err := conn.RecvBytes(func(b []byte) error {
		if Frame(b).Kind() != Hello {
			return ErrOutOfPlace
		}
		return Frame(b).Decode(theirs)
	})
	who := conn.Peer()
	peer = book.Node{ID: book.NodeID(theirs.Id), Name: who.Name, Address: theirs.Address, Keeper: who.Role == pki.Keeper, Front: who.Front}
	return peer, err == nil && peer.ID != 0 && len(peer.Address) <= maxAddress
}
