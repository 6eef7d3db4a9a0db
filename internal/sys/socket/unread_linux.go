//go:build !386

package socket

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Unread returns how many bytes wait to be read, and how long ago the last byte came, to a tick of the kernel's clock.
// Like Transfer, it does not tell the runtime.
func Unread(c net.Conn) (bytes int, quiet time.Duration) {
	control(c, func(fd int) {
		var waiting int32
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		unix.RawSyscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCINQ, uintptr(unsafe.Pointer(&waiting)))
		unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		bytes, quiet = int(waiting), time.Duration(info.Last_data_recv)*time.Millisecond // zero if a call failed
	})
	return bytes, quiet
}
