// Package diskfault copies and damages the data directory of a stopped node.
//
// Nodes on one machine share the sealed files of a generated history through
// hard links, so no function here writes to a file that has another link.
package diskfault

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

func isShared(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

// Copy copies the directory source to the new directory destination. It links
// the files that are already shared, because no node changes those.
func Copy(source, destination string) error {
	err := filepath.Walk(source, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(destination, path[len(source):])
		switch {
		case info.IsDir():
			return os.MkdirAll(target, info.Mode().Perm())
		case isShared(info):
			return os.Link(path, target)
		default:
			return copyFile(path, target, info.Mode().Perm())
		}
	})
	if err != nil {
		return fmt.Errorf("copy %s: %w", source, err)
	}
	return nil
}

func copyFile(sourcePath, destinationPath string, permissions fs.FileMode) (err error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

// FlipBits inverts count bits, chosen uniformly among all bits of the files
// below directory, and returns their locations as "path@byte offset".
func FlipBits(directory string, count int, random *rand.Rand) (locations []string, err error) {
	var paths []string
	var sizes []int64
	var totalBytes int64
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			paths, sizes, totalBytes = append(paths, path), append(sizes, info.Size()), totalBytes+info.Size()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if totalBytes == 0 {
		return nil, fmt.Errorf("%s holds no data to corrupt", directory)
	}
	for range count {
		index, offset := 0, random.Int64N(totalBytes)
		for ; offset >= sizes[index]; index++ {
			offset -= sizes[index]
		}
		if err := flipBit(paths[index], offset, random.IntN(8)); err != nil {
			return nil, fmt.Errorf("corrupt %s: %w", paths[index], err)
		}
		locations = append(locations, fmt.Sprintf("%s@%d", paths[index][len(directory)+1:], offset))
	}
	return locations, nil
}

func flipBit(path string, offset int64, bit int) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if isShared(info) {
		if err := copyFile(path, path+".copy", info.Mode().Perm()); err != nil {
			return err
		}
		if err := os.Rename(path+".copy", path); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		_, err = file.WriteAt([]byte{value[0] ^ 1<<bit}, offset)
	}
	return errors.Join(err, file.Close())
}
