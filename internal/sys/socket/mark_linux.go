package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetLowMark keeps fewer than so many unread bytes from waking the runtime's poller. A read that cannot block ignores the mark.
// Like Transfer, it does not tell the runtime. It fails only for what is not a socket.
func SetLowMark(fd uintptr, bytes int) {
	mark := int32(bytes) // the kernel takes zero for one
	unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&mark)), unsafe.Sizeof(mark), 0)
}
