package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

func listenLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireError(t, err, nil)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// newConnPair returns the two ends of a connection, in the state that follows the handshake.
func newConnPair(t testing.TB) (local, remote *Conn) {
	wrapSocket := func(socket net.Conn, err error) *Conn {
		requireError(t, err, nil)
		conn, err := newConn(socket.(*net.TCPConn))
		requireError(t, err, nil)
		conn.receiver.payloadLimit = MaxPayloadBytes
		conn.SetReceiveDeadline(time.Now().Add(time.Minute))
		t.Cleanup(conn.Abort)
		return conn
	}
	listener := listenLoopback(t)
	return wrapSocket(net.Dial("tcp", listener.Addr().String())), wrapSocket(listener.Accept())
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func encodeFrame(kind Kind, payload []byte) []byte {
	return append(appendFrameHeader(nil, kind, len(payload), [][]byte{payload}), payload...)
}

// receiveStream returns the frames that Receive finds in stream, and the error that ends them.
func receiveStream(t testing.TB, stream []byte, writeBytes int) (frames []Frame, err error) {
	local, remote := newConnPair(t)
	go func() {
		for remaining := stream; len(remaining) > 0; remaining = remaining[min(writeBytes, len(remaining)):] {
			_, _ = local.socket.Write(remaining[:min(writeBytes, len(remaining))])
		}
		_ = local.socket.(*net.TCPConn).CloseWrite()
	}()
	for {
		frame, err := remote.Receive()
		if err != nil {
			return frames, err
		}
		frames = append(frames, frame)
	}
}

func TestConcurrentSendersKeepOrderAndContent(t *testing.T) {
	const senderCount, frameCount = 4, 400
	source := make([]byte, 1<<19)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	// Part lengths range from 0 to 256 KiB, on both sides of the copy threshold.
	makeParts := func(sender Kind, sequence int) (parts [][]byte) {
		random := rand.New(rand.NewPCG(uint64(sender), uint64(sequence)))
		for range random.IntN(4) {
			parts = append(parts, source[random.IntN(1<<18):][:random.IntN(1<<random.IntN(19))])
		}
		return parts
	}
	local, remote := newConnPair(t)
	requireError(t, local.socket.(*net.TCPConn).SetWriteBuffer(128<<10), nil)
	var senders sync.WaitGroup
	defer senders.Wait()
	for sender := range Kind(senderCount) {
		senders.Go(func() {
			for sequence := range frameCount {
				err := local.Queue(sender, makeParts(sender, sequence)...)
				if sequence%2 == 0 {
					local.Flush()
				} else {
					local.FlushAsync()
				}
				if err := errors.Join(err, local.WaitForQueue(t.Context(), 8<<20)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	// Payloads are compared at the end, which shows that later reads do not overwrite them.
	var payloads [senderCount][][]byte
	for range senderCount * frameCount {
		frame, err := remote.Receive()
		requireError(t, err, nil)
		payloads[frame.Kind] = append(payloads[frame.Kind], frame.Payload)
	}
	for sender := range Kind(senderCount) {
		for sequence, payload := range payloads[sender] {
			if !bytes.Equal(payload, bytes.Join(makeParts(sender, sequence), nil)) {
				t.Fatalf("frame %d of sender %d has the wrong payload", sequence, sender)
			}
		}
	}
}

func TestPayloadLimitIsInclusive(t *testing.T) {
	local, remote := newConnPair(t)
	payload := bytes.Repeat([]byte("01234567"), MaxPayloadBytes/8)
	if local.Send(1, payload, []byte{0}) == nil {
		t.Error("Send accepted MaxPayloadBytes+1 bytes")
	}
	requireError(t, local.Send(2, payload), nil)
	if frame, err := remote.Receive(); err != nil || frame.Kind != 2 || !bytes.Equal(frame.Payload, payload) {
		t.Errorf("received kind %d, %d bytes and error %v; expected the second frame", frame.Kind, len(frame.Payload), err)
	}
}

func TestFullQueueRejectsWholeFramesAndRecovers(t *testing.T) {
	local, remote := newConnPair(t)
	local.SetQueueLimit(1 << 20)
	payload := make([]byte, 1000)
	acceptedCount, err := -1, error(nil)
	for ; err == nil; acceptedCount++ {
		err = local.Send(1, payload)
	}
	requireError(t, err, ErrQueueFull)
	for range acceptedCount {
		_, err := remote.Receive()
		requireError(t, err, nil)
	}
	requireError(t, local.WaitForQueue(t.Context(), 0), nil)
	requireError(t, local.Send(2), nil)
	if frame, err := remote.Receive(); err != nil || frame.Kind != 2 {
		t.Errorf("received kind %d and error %v, expected kind 2", frame.Kind, err)
	}
}

func TestQueueCopiesSmallPartsAndFlushWritesThemTogether(t *testing.T) {
	local, remote := newConnPair(t)
	part := make([]byte, 1)
	for part[0] = range 3 {
		requireError(t, local.Queue(1, part), nil)
	}
	local.Flush()
	for expected := range byte(3) {
		if frame, err := remote.Receive(); err != nil || frame.Payload[0] != expected || remote.HasBufferedFrame() != (expected < 2) {
			t.Errorf("frame %d is %v with error %v, and HasBufferedFrame is %t", expected, frame, err, remote.HasBufferedFrame())
		}
	}
}

func TestCloseInterruptsBlockedCalls(t *testing.T) {
	local, _ := newConnPair(t)
	requireError(t, local.Queue(1), nil)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	requireError(t, local.WaitForQueue(cancelled, 0), context.Canceled)
	time.AfterFunc(10*time.Millisecond, local.Close)
	_, err := local.Receive()
	requireError(t, err, net.ErrClosed)
	requireError(t, local.WaitForQueue(t.Context(), 0), net.ErrClosed)
	requireError(t, local.Send(1), net.ErrClosed)
}

func TestWriteErrorCancelsTheContext(t *testing.T) {
	local, remote := newConnPair(t)
	remote.Abort()
	if _, err := local.Receive(); err == nil || errors.Is(err, io.EOF) {
		t.Fatalf("Receive returned %v, expected a reset", err)
	}
	_ = local.Send(1)
	requireError(t, local.Context().Err(), context.Canceled)
}

func TestReceiveDeadlineEndsAPartialFrameThatReservedNoMemory(t *testing.T) {
	local, remote := newConnPair(t)
	start := encodeFrame(1, make([]byte, MaxPayloadBytes))[:200]
	for _, chunk := range [][]byte{start[:100], start[100:]} {
		_, err := local.socket.Write(chunk)
		requireError(t, err, nil)
		remote.SetReceiveDeadline(time.Now().Add(30 * time.Millisecond))
		_, err = remote.Receive()
		requireError(t, err, os.ErrDeadlineExceeded)
	}
	if capacity := cap(remote.receiver.pending); capacity > growthFactor*len(start) {
		t.Errorf("%d received bytes reserved %d", len(start), capacity)
	}
}

func TestReceiveDetectsTruncationAndCorruption(t *testing.T) {
	encoded := encodeFrame(7, []byte("payload"))
	for index := range encoded {
		_, err := receiveStream(t, encoded[:index], 1)
		if index > 0 {
			requireError(t, err, io.ErrUnexpectedEOF)
		} else {
			requireError(t, err, io.EOF)
		}
		corrupted := bytes.Clone(encoded)
		corrupted[index] ^= 1
		if frames, err := receiveStream(t, corrupted, 1); len(frames) > 0 || errors.Is(err, io.EOF) {
			t.Errorf("corruption of byte %d gave frames %v and error %v", index, frames, err)
		}
	}
	binary.LittleEndian.PutUint32(encoded, MaxPayloadBytes+1)
	_, err := receiveStream(t, encoded, len(encoded))
	requireError(t, err, ErrMalformedFrame)
}

func FuzzReceive(f *testing.F) {
	f.Add(append(encodeFrame(1, []byte("first")), encodeFrame(2, nil)...), uint8(2))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"), uint8(255))
	f.Fuzz(func(t *testing.T, stream []byte, extraWriteBytes uint8) {
		frames, err := receiveStream(t, bytes.Clone(stream), 1+int(extraWriteBytes))
		var encoded []byte
		for _, frame := range frames {
			encoded = append(encoded, encodeFrame(frame.Kind, frame.Payload)...)
		}
		if !bytes.HasPrefix(stream, encoded) || errors.Is(err, io.EOF) != (len(encoded) == len(stream)) {
			t.Errorf("stream %x gave frames %x and error %v", stream, encoded, err)
		}
	})
}
