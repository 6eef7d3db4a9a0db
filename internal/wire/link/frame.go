package link

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"
)

// A frame is a varint and then a message. The varint is the message's length
// plus one, which leaves a lone zero to be the ping.
var ping = []byte{0}

// ErrTooLarge reports a message of more than MaxMessage bytes, or than its lane allows.
var ErrTooLarge = errors.New("link: message too large")

func appendFrame(buf, message []byte) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(message))+1), message...)
}

func appendMessage(buf []byte, m proto.Message) ([]byte, error) {
	size := proto.Size(m)
	if size > MaxMessage {
		return nil, ErrTooLarge
	}
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(binary.AppendUvarint(buf, uint64(size)+1), m)
}

// readFrame skips pings and returns the next message, in buf if it fits. admit may refuse or delay one by its size,
// and admitPing may do the same to a ping.
func readFrame(r *bufio.Reader, buf []byte, admit func(size int) error, admitPing func() error) ([]byte, error) {
	for {
		n, err := binary.ReadUvarint(r)
		switch {
		case err != nil:
			return nil, err
		case n == 0:
			if err := admitPing(); err != nil {
				return nil, err
			}
			continue
		case n-1 > MaxMessage:
			return nil, ErrTooLarge
		}
		if err := admit(int(n - 1)); err != nil {
			return nil, err
		}
		buf = slices.Grow(buf[:0], int(n-1))[:n-1]
		if _, err = io.ReadFull(r, buf); err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		return buf, err
	}
}

// reusable returns buf emptied, or nothing if a rare large message grew it.
func reusable(buf []byte) []byte {
	if cap(buf) > 2<<20 {
		return nil
	}
	return buf[:0]
}
