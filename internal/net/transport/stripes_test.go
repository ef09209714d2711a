package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
)

// dialStripable returns both ends of a connection on ChannelRaft.
func dialStripable(t *testing.T) (dialed, accepted *Conn) {
	listener, conns := listenLoopback(t), make(chan *Conn, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() {
		Serve(ctx, listener, newIdentity("server", event.ClusterID{1}), Handlers{ChannelRaft: func(conn *Conn) {
			conns <- conn
			<-conn.Context().Done()
		}})
	})
	t.Cleanup(func() { cancel(); server.Wait() })
	dialed, err := Dialer{Identity: newIdentity("dialer", event.ClusterID{1})}.Dial(t.Context(), listener.Addr().String(), ChannelRaft)
	requireError(t, err, nil)
	t.Cleanup(dialed.Abort)
	accepted = <-conns
	dialed.SetReceiveDeadline(time.Now().Add(2 * time.Minute))
	accepted.SetReceiveDeadline(time.Now().Add(2 * time.Minute))
	return dialed, accepted
}

// dialStriped is dialStripable with stripes at both ends.
func dialStriped(t *testing.T) (dialed, accepted *Conn) {
	dialed, accepted = dialStripable(t)
	dialed.stripes.dialStripes()
	requireError(t, dialed.Send(1), nil)
	_, err := accepted.Receive()
	if requireError(t, err, nil); len(accepted.stripes.listStripes()) != stripeCount {
		t.Fatal("the accepting side has no stripes")
	}
	return dialed, accepted
}

func TestStripesKeepTheOrderOfFramesAndDeliverTheLastOnes(t *testing.T) {
	const frameCount = 300
	source := make([]byte, 2*stripeTurnBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	getPayload := func(number uint32) []byte {
		return append(binary.LittleEndian.AppendUint32(nil, number), source[:int(number*number*7919)%len(source)>>(number%4*3)]...)
	}
	for _, isDialerSending := range []bool{true, false} {
		receiver, sender := dialStriped(t)
		if isDialerSending {
			receiver, sender = sender, receiver
		}
		stripes := sender.stripes.listStripes()
		go func() {
			for number := range uint32(frameCount) {
				_ = sender.Send(1, getPayload(number))
			}
			_ = sender.WaitForQueue(t.Context(), 0)
			sender.Close()
		}()
		for number := range uint32(frameCount) {
			if frame, err := receiver.Receive(); err != nil || !bytes.Equal(frame.Payload, getPayload(number)) {
				t.Fatalf("frame %d has another payload, or the error %v", number, err)
			}
		}
		_, err := receiver.Receive()
		requireError(t, err, io.EOF)
		for i, used := range stripes {
			if byteCount := used.TakeSentBytes(); byteCount < stripeTurnBytes {
				t.Errorf("stripe %d carried %d bytes", i, byteCount)
			}
		}
	}
}

func TestUnreadBytesAreThoseOfTheNextStream(t *testing.T) {
	dialed, accepted := dialStriped(t)
	for range stripeCount + 1 {
		requireError(t, dialed.Send(1, make([]byte, stripeTurnBytes)), nil)
		requireError(t, dialed.Send(2), nil)
		_, err := accepted.Receive()
		requireError(t, err, nil)
		_, err = accepted.Receive()
		if requireError(t, err, nil); accepted.HasUnreadBytes() {
			t.Fatal("bytes are unread after the last frame")
		}
	}
	requireError(t, dialed.Send(3), nil)
	for deadline := time.Now().Add(2 * time.Minute); !accepted.HasUnreadBytes(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a frame on a stripe does not count as unread")
		}
	}
}

func TestSegmentCountsIncludeTheStripes(t *testing.T) {
	dialed, accepted := dialStriped(t)
	exchangeFrame := func(payloadBytes int) (sentCount uint32) {
		requireError(t, dialed.Send(1, make([]byte, payloadBytes)), nil)
		_, err := accepted.Receive()
		requireError(t, err, nil)
		sentCount, _ = dialed.GetSegmentCounts()
		return sentCount
	}
	exchangeFrame(stripeTurnBytes)
	if before, after := exchangeFrame(1), exchangeFrame(1); after <= before {
		t.Fatalf("the count of sent segments went from %d to %d with a frame on a stripe, expected a rise", before, after)
	}
}

func TestOnlyABusyConnectionDialsStripes(t *testing.T) {
	dialed, _ := dialStripable(t)
	stripes := dialed.stripes
	stripes.mutex.Lock()
	defer stripes.mutex.Unlock()
	stripes.periodStart = time.Now().Add(-stripeLoadPeriod)
	if stripes.countBytesLocked(stripeLoadBytes); stripes.isDialing {
		t.Error("a slow period started a dial")
	}
	stripes.periodStart = time.Now().Add(time.Hour)
	if stripes.countBytesLocked(stripeLoadBytes); !stripes.isDialing {
		t.Error("a busy period started no dial")
	}
}

func TestFailureOfAnIdleStripeClosesTheConnection(t *testing.T) {
	dialed, accepted := dialStriped(t)
	_ = accepted.stripes.listStripes()[stripeCount-1].socket.SetLinger(0)
	_ = accepted.stripes.listStripes()[stripeCount-1].socket.Close()
	for _, conn := range []*Conn{dialed, accepted} {
		select {
		case <-conn.Context().Done():
		case <-time.After(2 * time.Minute):
			t.Fatal("the connection is still open")
		}
	}
}

func TestReceiveDeadlineAppliesToStripes(t *testing.T) {
	dialed, accepted := dialStriped(t)
	requireError(t, dialed.Send(1, make([]byte, stripeTurnBytes)), nil)
	for accepted.stripes.receiveNumber.Load() == 0 {
		requireError(t, dialed.Send(1), nil)
		_, err := accepted.Receive()
		requireError(t, err, nil)
	}
	_, err := accepted.Receive()
	requireError(t, err, nil)
	accepted.SetReceiveDeadline(time.Now())
	_, err = accepted.Receive()
	requireError(t, err, os.ErrDeadlineExceeded)
}

func TestUnknownStripeTokenIsRejected(t *testing.T) {
	for _, length := range []int{3, stripeCount * stripeTokenBytes} {
		dialed, accepted := dialStripable(t)
		requireError(t, dialed.Send(kindAttachStripes, make([]byte, length)), nil)
		_, err := accepted.Receive()
		requireError(t, err, ErrMalformedFrame)
	}
}
