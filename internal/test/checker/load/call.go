package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const serviceName = "lace.v1.LaceService"

// callError is a failure with a code. Any other error of a call is recorded as trace.CodeTransport.
type callError trace.Error

func (e *callError) Error() string { return e.Code + ": " + e.Message }

func newMalformedError(format string, arguments ...any) error {
	return &callError{Code: "malformed_response", Message: fmt.Sprintf(format, arguments...)}
}

// errStreamClosed ends a stream of which the client has read enough.
var errStreamClosed = errors.New("the client closed the stream")

func (c *Client) post(
	ctx context.Context,
	event trace.Event,
	contentType string,
	body io.Reader,
) (*http.Response, error) {
	p := c.profiles[event.Node.Organization]
	url := strings.TrimSuffix(c.getEndpoint(event.Node), "/") + "/" + serviceName + "/" + event.Method
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+p.Token)
	request.Header.Set("Content-Type", contentType)
	if event.GRPC {
		request.Header.Set("TE", "trailers")
		request.Header.Set("Lace-Large-Records", "true") // This client has no limit on a message.
		return p.grpcClient.Do(request)
	}
	return p.jsonClient.Do(request)
}

// call makes one unary call and returns its error code, or "" after decoding the answer into response, which may be
// nil.
func (c *Client) call(ctx context.Context, event trace.Event, request, response any) string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	event.Request, event.Start = trace.Encode(request), c.Trace.Now()
	var body []byte
	var err error
	if event.GRPC {
		err = c.callGRPC(
			ctx,
			event,
			[][]byte{event.Request},
			func(message []byte) error { body = append(body, message...); return nil },
		)
	} else {
		body, err = c.callJSON(ctx, event)
	}
	if err == nil && (!json.Valid(body) || response != nil && json.Unmarshal(body, response) != nil) {
		err = newMalformedError("%q", body)
	}
	if err == nil {
		event.Response = body
	}
	return c.addOutcome(ctx, event, err)
}

func (c *Client) callJSON(ctx context.Context, event trace.Event) ([]byte, error) {
	answer, err := c.post(ctx, event, "application/json", bytes.NewReader(event.Request))
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil || answer.StatusCode == http.StatusOK {
		return body, err
	}
	var failure callError
	if json.Unmarshal(body, &failure) != nil || failure.Code == "" {
		return nil, newMalformedError("HTTP %d: %q", answer.StatusCode, body)
	}
	return nil, &failure
}

// addOutcome records event with the code of err, and returns that code. The node's echo of the client's own
// cancellation counts as a timeout.
func (c *Client) addOutcome(ctx context.Context, event trace.Event, err error) string {
	if err != nil {
		failure := &callError{Code: trace.CodeTransport, Message: err.Error()}
		errors.As(err, &failure)
		event.Code, event.Message = failure.Code, failure.Message
	}
	if event.Code == "canceled" && ctx.Err() != nil {
		event.Code = trace.CodeTransport
	}
	c.Trace.Add(event)
	return event.Code
}

// callStream passes each message of one server stream to handle, until that returns false or the stream ends.
func callStream[Response any](
	ctx context.Context,
	c *Client,
	event trace.Event,
	request any,
	handle func(*Response) bool,
) {
	event.Request, event.Start = trace.Encode(request), c.Trace.Now()
	handleMessage := func(message []byte) error {
		var response Response
		if err := json.Unmarshal(message, &response); err != nil {
			return newMalformedError("%v", err)
		}
		answered := event
		answered.Response = message
		if c.Trace.Add(answered); !handle(&response) {
			return errStreamClosed
		}
		return nil
	}
	var err error
	if event.GRPC {
		err = c.callGRPC(ctx, event, [][]byte{event.Request}, handleMessage)
	} else {
		err = c.readJSONStream(ctx, event, handleMessage)
	}
	if err == nil {
		err = newMalformedError("the stream ended without an error")
	}
	c.addOutcome(ctx, event, err)
}

// readJSONStream passes each message of a stream of the Connect protocol to handle, until that returns an error.
func (c *Client) readJSONStream(ctx context.Context, event trace.Event, handle func(message []byte) error) error {
	const endOfStreamFlag = 2
	answer, err := c.post(ctx, event, "application/connect+json", bytes.NewReader(appendEnvelope(nil, event.Request)))
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("stream has HTTP status %d", answer.StatusCode)
	}
	for {
		flags, message, err := readEnvelope(answer.Body)
		if err != nil {
			return err
		}
		if flags&endOfStreamFlag != 0 {
			var end struct{ Error *callError }
			if json.Unmarshal(message, &end) != nil || end.Error == nil {
				return nil
			}
			return end.Error
		}
		if err := handle(message); err != nil {
			return err
		}
	}
}

// appendEnvelope frames message as both gRPC and Connect streams do.
func appendEnvelope(body, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(body, 0), uint32(len(message))), message...)
}

// readEnvelope returns io.EOF only at the end of a whole message.
func readEnvelope(body io.Reader) (flags byte, message []byte, err error) {
	var prefix [5]byte
	if _, err := io.ReadFull(body, prefix[:]); err != nil {
		return 0, nil, err
	}
	message = make([]byte, binary.BigEndian.Uint32(prefix[1:]))
	if _, err = io.ReadFull(body, message); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return prefix[0], message, err
}
