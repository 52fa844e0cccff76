package lacev1_test

import (
	"os"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	_ "github.com/salvora/blocklace/api/lacev1"
)

// The independent check may not import this package, and so has its own copy of the descriptors.
func TestIndependentCheckHasTheCurrentDescriptors(t *testing.T) {
	const directory = "internal/test/checker/load"
	encoding, err := os.ReadFile("../../" + directory + "/service.binpb")
	if err != nil {
		t.Fatal(err)
	}
	var set descriptorpb.FileDescriptorSet
	if err := proto.Unmarshal(encoding, &set); err != nil {
		t.Fatal(err)
	}
	copies, fileCount := map[string]*descriptorpb.FileDescriptorProto{}, 0
	for _, file := range set.GetFile() {
		copies[file.GetName()] = file
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("lace.v1", func(file protoreflect.FileDescriptor) bool {
		if fileCount++; !proto.Equal(protodesc.ToFileDescriptorProto(file), copies[file.Path()]) {
			t.Errorf("service.binpb differs in %s; run go generate ./%s", file.Path(), directory)
		}
		return true
	})
	if fileCount == 0 {
		t.Error("package lace.v1 has no registered file")
	}
}
