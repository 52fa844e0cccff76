// Package endtoend tests the lace command with real processes, sockets and disks.
package endtoend
