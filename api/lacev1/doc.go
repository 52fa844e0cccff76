// Package lacev1 is the API of a lace node, generated from the .proto files in this directory.
// One definition serves gRPC and HTTP with JSON; docs/api.md is its manual.
package lacev1

//go:generate go -C .. tool -modfile=../tools/go.mod buf generate
