package proxy

import (
	"errors"
	"io"
	"sync"
)

const (
	// A stream waits for its next bytes with a small piece, so that a quiet one takes little memory.
	smallPiece = 4 << 10
	largePiece = 64 << 10
	// maxLargePieces take 64 MiB, and as much again while they are sent as chunks.
	maxLargePieces = 1024
)

// A piecePool holds buffers of one size. It is an httputil.BufferPool.
type piecePool struct {
	size int
	free sync.Pool // of *[]byte
}

var (
	smallPieces = &piecePool{size: smallPiece}
	largePieces = &piecePool{size: largePiece}
)

func (p *piecePool) Get() []byte {
	if piece, ok := p.free.Get().(*[]byte); ok {
		return *piece
	}
	return make([]byte, p.size)
}

func (p *piecePool) Put(piece []byte) { p.free.Put(&piece) }

// A copier has a value for each large piece in use. A stream that finds none left goes on in small pieces.
type copier chan struct{}

// copy is io.Copy, with a large piece only for as long as a small one would be filled.
func (c copier) copy(to io.Writer, from io.Reader) (written int64, err error) {
	move := func(piece []byte) (busy bool) {
		var n int
		if n, err = from.Read(piece); n > 0 {
			sent, failure := to.Write(piece[:n])
			if written += int64(sent); failure != nil {
				err = failure
			}
		}
		return err == nil && n >= smallPiece
	}
	small := smallPieces.Get()
	defer smallPieces.Put(small)
	for err == nil {
		if move(small) {
			c.whileBusy(move)
		}
	}
	if err == io.EOF {
		err = nil
	}
	return written, err
}

func (c copier) whileBusy(move func(piece []byte) (busy bool)) {
	select {
	case c <- struct{}{}:
		large := largePieces.Get()
		defer func() { largePieces.Put(large); <-c }()
		for move(large) {
		}
	default:
	}
}

// A tunnel is the upstream's end of a WebSocket. It takes over from io.Copy, which would hold 32 KiB each way.
type tunnel struct {
	io.ReadWriteCloser
	copier copier
	permit *permit
}

func (t tunnel) WriteTo(w io.Writer) (int64, error)  { return t.carry(w, t.ReadWriteCloser) }
func (t tunnel) ReadFrom(r io.Reader) (int64, error) { return t.carry(t.ReadWriteCloser, r) }

func (t tunnel) carry(to io.Writer, from io.Reader) (int64, error) {
	return t.copier.copy(writerFunc(func(piece []byte) (int, error) {
		if err := t.permit.await(); err != nil {
			return 0, err
		}
		return to.Write(piece)
	}), from)
}

func (t tunnel) CloseWrite() error {
	if half, ok := t.ReadWriteCloser.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
