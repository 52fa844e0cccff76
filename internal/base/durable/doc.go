// Package durable writes files so that neither a reader nor a crash sees half of one.
//
// Protocol code uses the functions that take a vfs.FS. They expect one writer
// per path. The others use the operating system's files, set their mode, and are
// safe when several processes write one path.
package durable
