package simdisk

import (
	"bytes"
	"testing"

	"github.com/salvora/blocklace/internal/base/durable"
)

func TestEveryDamageChangesTheFileDurably(t *testing.T) {
	for _, damage := range Damages {
		for seed := range uint64(20) {
			disk := New(seed)
			original := bytes.Repeat([]byte{1}, 3000)
			for name, data := range map[string][]byte{"damaged": original, "other": {2}} {
				if err := durable.ReplaceFile(disk.FS(), name, data); err != nil {
					t.Fatal(err)
				}
			}
			file, err := disk.FS().OpenReadWrite("damaged")
			if err != nil {
				t.Fatal(err)
			}
			original[0]++
			if _, err := file.WriteAt(original, 0); err != nil || file.SyncData() != nil {
				t.Fatal("the overwrite has failed", err)
			}
			description := disk.DamageFile(damage, func(path string) bool { return path == "damaged" })
			disk.DropUnsynced()
			data, err := durable.ReadFile(disk.FS(), "damaged")
			if bytes.Equal(data, original) || (err != nil) != (damage == Deletion) {
				t.Fatalf("after %s the file has %d bytes and error %v", description, len(data), err)
			}
		}
	}
}
