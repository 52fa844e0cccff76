//go:build !linux

package durable

import "os"

func createUnnamedFile(string) (file *os.File, addName func() error) { return nil, nil }
