// Package mutation tests the simulator itself. It plants bugs in the product's
// source with go test -overlay, and requires the simulator to catch each one.
package mutation
