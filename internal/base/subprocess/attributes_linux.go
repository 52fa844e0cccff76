package subprocess

import "syscall"

// newProcessAttributes keeps the terminal's signals from a child, and ends it if its parent is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
