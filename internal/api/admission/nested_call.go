package admission

import (
	"context"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
)

// NestedCall is a unary call that has arrived in a message of a stream. It has the limits of one that arrives alone. As a
// connect.ServerStream, it gives its handler the request and keeps the response.
type NestedCall struct {
	call *Call
	ctx  context.Context
	// request is dropped once it is decoded.
	request, response []byte
}

// AdmitNested admits a call of class whose request is in the binary format. ctx is that of the stream c.
func (c *Call) AdmitNested(ctx context.Context, class Class, request []byte) (_ *NestedCall, err error) {
	nested := &NestedCall{request: request}
	nested.call, nested.ctx = newCall(ctx, c.controller, class, c.remoteAddress)
	if err = c.controller.addCall(nested.call); err != nil {
		nested.Cancel()
		return nil, err
	}
	if nested.call.lastRequest.Encoding, err = nested.call.requests.TryReserve(int64(len(request))); err != nil {
		nested.End()
		return nil, err
	}
	return nested, nil
}

// GetContext returns the context for the call's handler.
func (n *NestedCall) GetContext() context.Context { return n.ctx }

// Cancel ends that context. It is safe for concurrent use.
func (n *NestedCall) Cancel() { n.call.cancel(nil) }

// GetResponse returns the encoded response of a handler that has succeeded.
func (n *NestedCall) GetResponse() []byte { return n.response }

// End releases the call's slot and memory, once its handler has returned or is detached.
func (n *NestedCall) End() {
	n.Cancel()
	n.call.controller.endCall(n.call, func() {})
}

// Receive implements connect.ServerStream.
func (n *NestedCall) Receive(message any) error {
	data := n.request
	n.request = nil
	request, _ := message.(proto.Message)
	if err := reserveElements(n.ctx, measureBinaryElements(data, request.ProtoReflect().Descriptor())); err != nil {
		return err
	}
	if err := proto.Unmarshal(data, request); err != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "decode the request: %v", err)
	}
	return nil
}

// SendHeaders implements connect.ServerStream.
func (n *NestedCall) SendHeaders() error { return nil }

// Send implements connect.ServerStream.
func (n *NestedCall) Send(message any) (err error) {
	response, _ := message.(proto.Message)
	n.response, err = proto.Marshal(response)
	return err
}
