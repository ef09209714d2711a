package kafkaapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/kafkarecord"
)

const (
	lengthBytes = 4
	// maxQueryBytes bounds all requests but Produce, and a Produce without its batch. kmsg can
	// allocate about 100 times the size of what it decodes.
	maxQueryBytes = 64 << 10
	// maxLoginBytes bounds the requests of a client that has not authenticated.
	maxLoginBytes   = 8 << 10
	maxProduceBytes = kafkarecord.MaxBatchBytes + maxQueryBytes
	// maxDiscardedBytes bounds a Produce that is skipped in order to answer it with an error.
	maxDiscardedBytes = 128 << 20

	// transferTimeout bounds the arrival of a request and the sending of a response.
	transferTimeout = 30 * time.Second
	// idleTimeout exceeds that of the Java client, so that the client closes first.
	idleTimeout = 10 * time.Minute
)

// request is a frame whose body is not decoded yet. Integers are big-endian.
//
//	request:  length i32 | API key i16 | version i16 | correlation ID i32 | client ID string | body
//	response: length i32 | correlation ID i32 | body
//
// Only ApiVersions is served in a version with tagged fields, and its body is ignored.
type request struct {
	key           kmsg.Key
	version       int16
	correlationID int32
	clientID      string
	// body is only a prefix for a Produce above maxProduceBytes.
	body []byte
	// reservedBytes of the connection's memory are released after the response.
	reservedBytes int
	// arrivalTime precedes the authorization, which takes up to auth.StartupTimeout in a new process.
	arrivalTime time.Time
	// authorizationError is why the client's token does not permit the request, or nil.
	authorizationError error
}

func (c *connection) readRequest(ctx context.Context) (*request, error) {
	if err := c.setReadTimeout(ctx, idleTimeout); err != nil {
		return nil, err
	}
	prefix, err := c.reader.Peek(lengthBytes + 2)
	if err != nil {
		return nil, err
	}
	length, maxLength := int(binary.BigEndian.Uint32(prefix)), maxQueryBytes
	if !c.login.isComplete() {
		maxLength = maxLoginBytes
	} else if kmsg.Key(binary.BigEndian.Uint16(prefix[lengthBytes:])) == kmsg.Produce {
		maxLength = maxDiscardedBytes
	}
	if length > maxLength {
		return nil, fmt.Errorf("the request has %d bytes and the limit is %d", length, maxLength)
	}
	keptLength := length
	if length > maxProduceBytes {
		keptLength = maxQueryBytes
	}
	if err := cmp.Or(c.memory.reserve(keptLength), c.setReadTimeout(ctx, transferTimeout)); err != nil {
		return nil, err
	}
	frame := make([]byte, lengthBytes+keptLength)
	if _, err := io.ReadFull(c.reader, frame); err != nil {
		return nil, err
	}
	if _, err := c.reader.Discard(length - keptLength); err != nil {
		return nil, err
	}
	header := kbin.Reader{Src: frame[lengthBytes:]}
	received := &request{key: kmsg.Key(header.Int16()), version: header.Int16(), correlationID: header.Int32(), reservedBytes: keptLength}
	if clientID := header.NullableString(); clientID != nil {
		received.clientID = *clientID
	}
	received.body, received.arrivalTime = header.Src, time.Now()
	return received, header.Complete()
}

// setReadTimeout checks ctx last, because it may overwrite the deadline that the end of ctx has set.
func (c *connection) setReadTimeout(ctx context.Context, timeout time.Duration) error {
	deadline := c.login.deadline
	if c.login.isComplete() {
		deadline = time.Now().Add(timeout)
	}
	return cmp.Or(c.socket.SetReadDeadline(deadline), ctx.Err())
}

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c *connection) writeResponse(ctx context.Context, received *request, response kmsg.Response) error {
	buffer := responseBuffers.Get().(*[]byte)
	response.SetVersion(received.version)
	frame := response.AppendTo(kbin.AppendInt32(kbin.AppendInt32((*buffer)[:0], 0), received.correlationID))
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	// A blocked write of a small response must not hold a large buffer.
	if *buffer = frame; 2*len(frame) < cap(frame) {
		frame = append([]byte(nil), frame...)
		responseBuffers.Put(buffer)
	} else {
		defer responseBuffers.Put(buffer)
	}
	if received.key == kmsg.Fetch {
		if err := c.fetcher.pages.ReserveBytes(ctx, cap(frame)); err != nil {
			return err
		}
		defer c.fetcher.pages.RecordProgress(len(frame))
	} else {
		if err := c.memory.reserve(cap(frame)); err != nil {
			return err
		}
		defer c.memory.release(cap(frame))
	}
	if ctx.Err() == nil {
		_ = c.socket.SetWriteDeadline(time.Now().Add(transferTimeout)) // Write reports a closed socket.
	}
	_, err := c.socket.Write(frame)
	return err
}
