package testtool

import "runtime"

// GetLiveHeapBytes returns the heap of the process after a collection. A test that calls it must not be parallel.
func GetLiveHeapBytes() int {
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its objects through one collection.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}
