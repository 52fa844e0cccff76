package keytable

import "golang.org/x/sys/unix"

// adviseHugePages saves a TLB miss for nearly each entry that a signature reads. A kernel may refuse.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
