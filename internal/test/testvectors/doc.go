// Package testvectors has only tests. They generate the files in
// testdata/vectors, whose expected results follow from how each input is
// constructed, and check the format packages against those files.
package testvectors
