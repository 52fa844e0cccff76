//go:build !linux

package keytable

func adviseHugePages([]byte) {}
