package socket

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// fewBytes is less than a request's first line, HTTP/2's preface or a TLS hello.
const fewBytes = 16

// StageOf asks the kernel, so it counts bytes that no goroutine has had the time to read. It looks under any wrapper that has NetConn.
func StageOf(c net.Conn) (stage Stage) {
	control(c, func(fd int) {
		switch info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); {
		case err != nil || info.Bytes_received < fewBytes:
		case info.Data_segs_out == 0:
			stage = Begun
		default:
			stage = Answered
		}
	})
	return stage
}

// HungUp reports whether the peer has closed or reset the connection, even if what it sent first is still unread. It looks under wrappers too.
func HungUp(c net.Conn) bool {
	state := stateOf(c)
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}

// WasReset reports whether a connection has ended both ways, though this side has not closed it.
func WasReset(c net.Conn) bool { return stateOf(c) == unix.BPF_TCP_CLOSE }

// stateOf returns TCP's state, or zero.
func stateOf(c net.Conn) (state uint8) {
	control(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = info.State
		}
	})
	return state
}

// Untouched reports whether a connection is open, and its peer has sent nothing that is still unread.
func Untouched(c net.Conn) (untouched bool) {
	control(c, func(fd int) {
		var b byte
		_, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&b)), 1, unix.MSG_PEEK, 0, 0)
		untouched = errno == unix.EAGAIN
	})
	return untouched
}

// Unacknowledged counts the bytes that were written, and that the peer's system has not said that it has.
func Unacknowledged(c net.Conn) (bytes int) {
	control(c, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) }) // zero if that fails
	return bytes
}

// AwaitFirstBytes has the kernel keep each new connection until its peer has sent something, or for about a second.
// It is for a port whose callers speak first. A silent connection then costs the process nothing for that long.
func AwaitFirstBytes(l net.Listener) {
	control(l, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1) })
}

// control calls use if socket is an open socket, or wraps one.
func control(socket any, use func(fd int)) {
	if wrapper, ok := socket.(interface{ NetConn() net.Conn }); ok {
		control(wrapper.NetConn(), use)
	} else if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}
