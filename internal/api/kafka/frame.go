package kafkaapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
)

const lengthBytes = 4

// request is a frame. Integers are big-endian.
//
//	request:  length i32 | API key i16 | version i16 | correlation ID i32 | client ID string | [tags] | body
//	response: length i32 | correlation ID i32 | [tags] | body
//
// The flexible versions have tags, except in the response of ApiVersions.
type request struct {
	key           kmsg.Key
	version       int16
	isFlexible    bool
	correlationID int32
	clientID      string
	quirks        quirkSet
	// isBare marks a SASL message without a header. Its answer is an empty frame, or none after an error.
	isBare bool
	// produce is the body of a Produce, and body that of any other request.
	produce *produceRequest
	body    []byte
	// reservedBytes of the connection's memory are released after the response.
	reservedBytes int
	// memoryTimeout bounds each wait of a Produce for memory.
	memoryTimeout time.Duration
	// awaitedBatches are those that the response to a Produce waits for.
	awaitedBatches []*pendingBatch
	// arrivalTime precedes the authorization, which takes up to auth.StartupTimeout in a new process.
	arrivalTime time.Time
	// leaseWaitStart is zero until the first awaitLease.
	leaseWaitStart time.Time
	// grant is nil on a member without credentials.
	grant *auth.Grant
	// authorizationError is why the grant lacks the scope of the request, or nil.
	authorizationError error
	firstErrorCode     int16
	firstError         error
	// fatalError closes the connection in place of a response that has no field for it.
	fatalError error
	// hasAwaitedCommit lets the batches of a Produce share one wait in checkOverlap.
	hasAwaitedCommit bool
	overlapBudget    lookupBudget
	// hasStaleTopics means that the list of topics for a Metadata may be incomplete.
	hasStaleTopics bool
	// namesNewTopic means that a Metadata names a topic that is not in metadataDelay.knownTopics.
	namesNewTopic bool
}

func (r *request) decodeHeader(fields *kbin.Reader) {
	r.key, r.version, r.correlationID = kmsg.Key(fields.Int16()), fields.Int16(), fields.Int32()
	if clientID := fields.NullableString(); clientID != nil {
		r.clientID = *clientID
	}
	if r.key == kmsg.Produce {
		r.isFlexible = (&kmsg.ProduceRequest{Version: r.version}).IsFlexible() // This allocates nothing.
	} else if body := r.key.Request(); body != nil {
		body.SetVersion(r.version)
		r.isFlexible = body.IsFlexible()
	}
	if r.isFlexible {
		kmsg.SkipTags(fields)
	}
}

// readRequest returns a request with every error after the request's first bytes. It may have only its key.
func (c *connection) readRequest(ctx context.Context) (*request, error) {
	// An idle connection must not keep the last request alive.
	c.decoder = produceDecoder{lastString: c.decoder.lastString}
	if err := c.setReadTimeout(ctx, idleTimeout); err != nil {
		return nil, err
	}
	c.metadataDelay.isBetweenRequests.Store(c.reader.Buffered() == 0)
	prefix, err := c.reader.Peek(lengthBytes + 2)
	c.metadataDelay.isBetweenRequests.Store(false)
	if c.isBetweenFrames = len(prefix) == 0; err != nil {
		return nil, err
	}
	length, received := int(binary.BigEndian.Uint32(prefix)), &request{key: kmsg.Key(binary.BigEndian.Uint16(prefix[lengthBytes:]))}
	if err := c.checkRequestLength(received.key, length); err != nil {
		return received, err
	}
	frame := &c.frame
	*frame = frameReader{source: c.reader, remainingBytes: lengthBytes + length}
	if c.reader.Buffered() < frame.remainingBytes {
		frame.err = c.setReadTimeout(ctx, transferTimeout)
	}
	if c.login.expectsBareMessage {
		// With its length, the message is the body of version 0.
		received.key, received.isBare, c.login.expectsBareMessage = kmsg.SASLAuthenticate, true, false
	} else {
		frame.discardBytes(lengthBytes)
		frame.readFields(received.decodeHeader)
	}
	if received.key == kmsg.Produce {
		c.decoder.frameReader, c.decoder.received, c.decoder.memory = frame, received, &c.memory
		received.produce = c.decoder.decodeRequest()
		c.metadataDelay.recordProduce(received.produce.acks, received.produce.timeout)
		if c.unacknowledgedClientID = nil; received.produce.acks == 0 && frame.err == nil {
			c.unacknowledgedClientID = new(received.clientID)
		}
	} else if frame.err == nil {
		frame.err = received.reserveMemory(&c.memory, length)
		if received.body = frame.readBytes(frame.remainingBytes); frame.err == nil {
			frame.err = c.reserveEntries(received)
		}
	}
	return received, cmp.Or(c.recordArrival(received), frame.err)
}

func (c *connection) recordArrival(received *request) error {
	received.arrivalTime = time.Now()
	// After a pause of the process, data in the socket can precede the expired deadline. The sequences of such old batches cannot be unwrapped.
	if interval := received.arrivalTime.Sub(c.lastArrivalTime); interval > idleTimeout {
		return fmt.Errorf("the request was read %s after the previous one, and the idle timeout is %s", interval, idleTimeout)
	}
	c.lastArrivalTime = received.arrivalTime
	return nil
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

func encodeResponse(buffer []byte, received *request, response kmsg.Response) []byte {
	response.SetVersion(received.version)
	frame := kbin.AppendInt32(kbin.AppendInt32(buffer, 0), received.correlationID)
	if received.isFlexible && received.key != kmsg.ApiVersions {
		frame = kbin.AppendUvarint(frame, 0)
	}
	if frame = response.AppendTo(frame); received.isBare {
		frame = frame[:lengthBytes]
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	return frame
}

func (c *connection) writeResponse(ctx context.Context, received *request, response kmsg.Response) error {
	// A request of a few bytes can list every partition, so that response is reserved before it is encoded.
	if byteCount := boundMetadataBytes(response); byteCount > budget.UnreservedBytes {
		if err := c.memory.awaitCapacity(byteCount, service.DefaultTimeout); err != nil {
			return err
		}
		defer c.memory.release(byteCount)
		buffer := responseBuffers.Get().(*[]byte)
		defer responseBuffers.Put(buffer)
		// A blocked write must not hold much more than its reservation.
		if cap(*buffer) < byteCount || cap(*buffer) > 2*byteCount {
			*buffer = make([]byte, 0, byteCount)
		}
		return c.sendFrame(ctx, received, encodeResponse((*buffer)[:0], received, response))
	}
	buffer := responseBuffers.Get().(*[]byte)
	frame := encodeResponse((*buffer)[:0], received, response)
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
		byteCount := cap(frame)
		if received.key == kmsg.Produce {
			// The records are stored, so the response takes over their reservation. Other requests may have taken all free memory.
			byteCount = max(byteCount-received.reservedBytes, 0)
		}
		if err := c.memory.reserve(byteCount); err != nil {
			return err
		}
		defer c.memory.release(byteCount)
	}
	return c.sendFrame(ctx, received, frame)
}
