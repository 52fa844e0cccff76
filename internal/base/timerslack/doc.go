// Package timerslack lets the kernel delay the process's short sleeps. After a system call the Go runtime polls
// every 20 µs until the process is idle, which takes a sixth of a node's CPU time on a small virtual machine.
//
// Each thread inherits its slack, and the runtime starts threads before main. So the one way to reach all of them
// without a privilege is to set it before an exec. See journal/organization-tick.md.
package timerslack
