package load

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// serviceDescriptors is the compiled form of the .proto files. The generated Go package would import the product.
//
//go:generate buf build ../../../../api --exclude-source-info --as-file-descriptor-set -o service.binpb
//go:embed service.binpb
var serviceDescriptors []byte

var getMethods = sync.OnceValue(func() protoreflect.MethodDescriptors {
	var set descriptorpb.FileDescriptorSet
	decodeErr := proto.Unmarshal(serviceDescriptors, &set)
	files, linkErr := protodesc.NewFiles(&set)
	service, findErr := files.FindDescriptorByName(serviceName)
	if err := errors.Join(decodeErr, linkErr, findErr); err != nil {
		panic(fmt.Errorf("read service.binpb: %w", err))
	}
	return service.(protoreflect.ServiceDescriptor).Methods()
})

// grpcCodes holds the name of each value of grpc-status.
var grpcCodes = []string{
	"",
	"canceled",
	"unknown",
	"invalid_argument",
	"deadline_exceeded",
	"not_found",
	"already_exists",
	"permission_denied",
	"resource_exhausted",
	"failed_precondition",
	"aborted",
	"out_of_range",
	"unimplemented",
	"internal",
	"unavailable",
	"data_loss",
	"unauthenticated",
}

// callGRPC sends requests in one gRPC call, and passes each response to handle until that returns an error.
// Both are given as JSON, so that a trace has the same form for both protocols.
func (c *Client) callGRPC(
	ctx context.Context,
	event trace.Event,
	requests [][]byte,
	handle func(response []byte) error,
) error {
	method := getMethods().ByName(protoreflect.Name(event.Method))
	var body []byte
	for _, request := range requests {
		message := dynamicpb.NewMessage(method.Input())
		decodeErr := protojson.Unmarshal(request, message)
		encoding, encodeErr := proto.Marshal(message)
		if err := errors.Join(decodeErr, encodeErr); err != nil {
			return &callError{Code: "malformed_request", Message: err.Error()}
		}
		body = appendEnvelope(body, encoding)
	}
	answer, err := c.post(ctx, event, "application/grpc", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	// Such a body is no stream of messages: its text would be read as a huge length. gRPC maps 503 to this code.
	if answer.StatusCode == http.StatusServiceUnavailable {
		return &callError{Code: "unavailable", Message: answer.Status}
	} else if answer.StatusCode != http.StatusOK {
		return newMalformedError("HTTP %s", answer.Status)
	}
	for {
		_, encoding, err := readEnvelope(answer.Body)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		message := dynamicpb.NewMessage(method.Output())
		decodeErr := proto.Unmarshal(encoding, message)
		response, encodeErr := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err := errors.Join(decodeErr, encodeErr); err != nil {
			return newMalformedError("%v", err)
		}
		if err := handle(response); err != nil {
			return err
		}
	}
	// A response without messages may carry its trailers as headers.
	getTrailer := func(name string) string { return cmp.Or(answer.Trailer.Get(name), answer.Header.Get(name)) }
	status, err := strconv.ParseUint(getTrailer("Grpc-Status"), 10, 8)
	if err != nil || int(status) >= len(grpcCodes) {
		return newMalformedError("HTTP %d with grpc-status %q", answer.StatusCode, getTrailer("Grpc-Status"))
	}
	if status == 0 {
		return nil
	}
	message, err := url.PathUnescape(getTrailer("Grpc-Message"))
	if err != nil {
		return newMalformedError("grpc-message: %v", err)
	}
	return &callError{Code: grpcCodes[status], Message: message}
}
