// Package healthv1 is generated from health.proto. It is internal because a program that also imports
// gRPC's own copy of these messages would register them twice.
package healthv1

//go:generate go -C .. tool -modfile=../../tools/go.mod buf generate --template ../../api/buf.gen.yaml
