package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// direct makes system calls that can't block without telling the scheduler.
// Telling it wakes its monitor thread whenever the process has been idle, which
// on a lightly loaded server is before nearly every call.
type direct struct {
	raw syscall.RawConn

	reading sync.Mutex
	into    []byte
	got     int
	errno   syscall.Errno
	tryRead func(uintptr) bool // made once, as are the next: a closure would be allocated at each call

	from     []byte
	sent     int
	tryWrite func(uintptr)
}

func newDirect(conn net.Conn) *direct {
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	d := &direct{raw: raw}
	d.tryRead = func(fd uintptr) bool {
		n, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&d.into[0])), uintptr(len(d.into)))
		d.got, d.errno = int(n), errno
		return errno != syscall.EAGAIN
	}
	d.tryWrite = func(fd uintptr) {
		n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&d.from[0])), uintptr(len(d.from)))
		if errno == 0 {
			d.sent = int(n)
		}
	}
	return d
}

func (d *direct) read(b []byte) (int, error) {
	d.reading.Lock()
	defer d.reading.Unlock()
	d.into = b
	err := d.raw.Read(d.tryRead)
	d.into = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", d.errno)}
	case d.got == 0:
		return 0, io.EOF
	}
	return d.got, nil
}

// write returns how much the socket took at once.
func (d *direct) write(b []byte) int {
	d.from, d.sent = b, 0
	_ = d.raw.Control(d.tryWrite) // fails only once closed
	d.from = nil
	return d.sent
}

// Detach takes a connection's socket out of Go's poller, and returns a descriptor for it that the caller must close.
// conn can then only be closed. If Detach reports false, conn is as it was.
func Detach(conn net.Conn) (fd int, ok bool) {
	if c, wrapped := conn.(*Conn); wrapped {
		conn = c.Conn
	}
	tcp, ok := conn.(syscall.Conn)
	if !ok {
		return 0, false
	}
	raw, err := tcp.SyscallConn()
	if err != nil || raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return 0, false
	}
	if c, ok := conn.(limited); ok {
		_ = c.CloseDescriptor()
	} else {
		_ = conn.Close()
	}
	return fd, true
}
