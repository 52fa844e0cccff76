package keytable

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const entryBytes = int(unsafe.Sizeof(entry{}))

// mapEntries returns entries that are valid while owner is reachable. They lie outside the heap, where the garbage
// collector would allow as much garbage again. Only those that were written are resident.
func mapEntries(owner *Verifier, entryCount int) ([]entry, error) {
	memory, err := unix.Mmap(-1, 0, entryCount*entryBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for signature tables: %w", entryCount*entryBytes, err)
	}
	adviseHugePages(memory)
	runtime.AddCleanup(owner, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return unsafe.Slice((*entry)(unsafe.Pointer(unsafe.SliceData(memory))), entryCount), nil
}
