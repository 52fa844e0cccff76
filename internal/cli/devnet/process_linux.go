package devnet

import "syscall"

// newProcessAttributes keeps the terminal's signals from a node, and ends it if its parent is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
