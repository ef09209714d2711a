package uplink

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
)

func TestMemberOfVersion3ConvertsItsBlocksAndTheLeaderConvertsThemBack(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	client := c.newClient("gateway")
	client.config.Dialer.Identity.Versions = wire.VersionRange{Min: wire.Version3, Max: wire.Version3}
	c.goroutines.Go(func() { client.Run(t.Context()) })
	requireOffset(t, startAppend(client, "first"), 0)
	requireOffset(t, startAppend(client, "second"), 1)
	if result := <-startAppend(client, "first"); result.err != nil || result.receipt != (event.Receipt{Count: 1, Duplicate: true}) {
		t.Errorf("the resend returned %+v and error %v, expected a duplicate at offset 0", result.receipt, result.err)
	}
	if receipt, err := client.FindRequest(t.Context(), "second"); err != nil || receipt.Offset != 1 {
		t.Errorf("the query returned %+v and error %v, expected offset 1", receipt, err)
	}
}

func TestMarkedReplyOfVersion3StatesCongestionAndNoCredit(t *testing.T) {
	var encoder wire.Encoder
	encodeReply(&encoder, forward.Reply{ID: forward.TransmissionID{Attempt: 7, Number: version3CopyNumber}})
	for kind, expected := range map[transport.Kind]block.Credit{kindReply: {}, kindMarkedReply: {IsCongested: true}} {
		var reply block.Reply
		isAppendReply, err := decodeAppendReply(transport.Frame{Kind: kind, Payload: encoder.Buffer}, &reply)
		if !isAppendReply || err != nil || reply.Credit != expected || reply.Runs[0] != (block.Run{FirstID: 7, Count: 1}) {
			t.Errorf("kind %d gave %+v and error %v, expected the credit %+v", kind, reply, err, expected)
		}
	}
}

// The expected bytes are those of v0.3.0.
func TestRelayOfVersion3GetsTheTagOfThatVersion(t *testing.T) {
	expected, _ := hex.DecodeString("0000000000000010030000008094a8800824d458a58cf2119b8a4750a4070101")
	sender := version3Sender{id: exampleTransmissionID, originKey: &storedReceiptKey{key: block.ReceiptKey{1}}, originAttempt: 9, request: makeAppend("x", 10)}
	var encoder wire.Encoder
	sender.encodeRun(&encoder, &block.Run{Count: 1, Outcome: block.Duplicate, Offset: 7})
	if !bytes.Equal(encoder.Buffer, expected) {
		t.Errorf("the reply is %x, expected %x", encoder.Buffer, expected)
	}
}

func TestConnectionOfVersion3UsesCreditUntilEachFirstReply(t *testing.T) {
	var usedCredit version3Credit
	request, first, second := makeAppend("x", 10), &version3Sender{usedCredit: &usedCredit}, &version3Sender{usedCredit: &usedCredit}
	cost := block.GetCost(&request)
	first.chargeCredit(&request)
	if stated := second.chargeCredit(&request); stated != 2*cost {
		t.Errorf("the second append states %d bytes in flight, expected %d", stated, 2*cost)
	}
	for range 2 {
		first.QueueReply(&block.Reply{Runs: []block.Run{{Count: 1, Outcome: block.Deferred}}})
	}
	if usedCredit.Load() != int64(cost) {
		t.Errorf("%d bytes are in flight after two replies to the first append, expected %d", usedCredit.Load(), cost)
	}
}
