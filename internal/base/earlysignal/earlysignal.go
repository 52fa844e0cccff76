// Package earlysignal makes "lace node" ignore SIGHUP from the first milliseconds of its process, since the node has
// yet to load what it would reload. Go initializes a package as soon as its imports are ready, so with only these it
// precedes the libraries that take most of the start.
package earlysignal

import (
	"os"
	"os/signal"
	"syscall"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		signal.Ignore(syscall.SIGHUP)
	}
}
