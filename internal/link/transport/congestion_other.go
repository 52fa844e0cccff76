//go:build !linux

package transport

import "errors"

func (*socket) getAlgorithm() string      { return "" }
func (*socket) setAlgorithm(string) error { return errors.ErrUnsupported }
func (*socket) getTCPState() tcpState     { return tcpState{} }
