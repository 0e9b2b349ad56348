package outside

import "syscall"

// A server dies with the test, even if that panics or times out, and so can't keep its
// ports from a later run. In a process group of its own, it gets no signals but ours.
func init() { serverAttributes = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL} }
