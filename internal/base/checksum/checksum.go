// Package checksum computes the CRC-32C that protects stored data.
package checksum

import "hash/crc32"

// Size is the size of a stored checksum in bytes.
const Size = crc32.Size

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Compute returns the CRC-32C of data.
func Compute(data []byte) uint32 { return ComputeSeeded(0, data) }

// ComputeSeeded returns the CRC-32C of data, starting from seed. With a seed that derives from the location of data,
// intact data at another location fails its checksum.
func ComputeSeeded(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }
