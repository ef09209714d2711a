package swim

import (
	"time"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/wire"
)

// A state exchange pulls the records of the buckets whose digests differ. The transport
// provides the version, the checksum and the cluster ID.
//
//	request: sender's record | has live peers u8 | digest count uvarint | bucket digest u64...
//	reply:   sender's record | record...
type exchangeRequest struct {
	sender       record
	hasLivePeers bool
	// bucketDigests has bucketCount elements, or none to request every record.
	bucketDigests []uint64
}

func (r *exchangeRequest) encode() []byte {
	var encoder wire.Encoder
	r.sender.encode(&encoder)
	encoder.PutBool(r.hasLivePeers)
	encoder.PutUvarint(uint64(len(r.bucketDigests)))
	for _, digest := range r.bucketDigests {
		encoder.PutUint64(digest)
	}
	return encoder.Buffer
}

func decodeExchangeRequest(payload []byte) (exchangeRequest, error) {
	decoder := wire.NewDecoder(payload)
	request := exchangeRequest{sender: decodeRecord(decoder), hasLivePeers: decoder.ReadBool()}
	switch count := decoder.ReadCount(); count {
	case 0:
	case bucketCount:
		request.bucketDigests = make([]uint64, count)
		for i := range request.bucketDigests {
			request.bucketDigests[i] = decoder.ReadUint64()
		}
	default:
		decoder.Failf("digest count is %d, expected 0 or %d", count, bucketCount)
	}
	return request, decoder.Finish()
}

// compareDigest pulls from sender at its second consecutive mismatch, because the first is
// usually gossip in transit. A sender that has just joined may bring a whole partition with it.
func (n *Node) compareDigest(sender *member, digest uint64, hasJoined bool) {
	// Views differ throughout a full probe, and its verdicts make them equal.
	isDelayed := n.now < min(n.churnEnd, n.nextExchange.Add(churnExchangeDelay)) || n.fullProbe.stage == stageFullProbe
	if digest != n.digest && (sender.hasDigestMismatch && !isDelayed || hasJoined) {
		n.pullState(sender)
	}
	sender.hasDigestMismatch = digest != n.digest
}

func (n *Node) pullState(peer *member) {
	if n.now >= n.nextExchange {
		n.nextExchange = n.now.Add(minExchangeInterval + time.Duration(len(n.byName))*exchangeIntervalPerMember)
		n.startExchange(peer.Address, n.bucketDigests[:])
	}
}

func (n *Node) startExchange(address string, bucketDigests []uint64) {
	request := exchangeRequest{sender: n.self.record, hasLivePeers: len(n.livePeers.members) > 0, bucketDigests: bucketDigests}
	n.effects.Exchanges = append(n.effects.Exchanges, Message{Address: address, Payload: request.encode()})
}

// AnswerExchange returns the reply to another node's request.
func (n *Node) AnswerExchange(now clock.Instant, payload []byte) ([]byte, error) {
	n.now = now
	request, err := decodeExchangeRequest(payload)
	if err != nil {
		return nil, err
	}
	if sender, hasJoined := n.mergeSender(request.sender); hasJoined && request.hasLivePeers {
		n.pullState(sender)
	}
	var encoder wire.Encoder
	for _, m := range n.listAll() {
		bucket := m.getBucketIndex()
		isRequested := m == n.self || request.bucketDigests == nil || request.bucketDigests[bucket] != n.bucketDigests[bucket]
		if isRequested && len(encoder.Buffer) < maxReplyBytes {
			exported := m.exportRecord(now)
			exported.encode(&encoder)
		}
	}
	return encoder.Buffer, nil
}

// FinishExchange merges the reply from address. A malformed reply counts as FailExchange.
func (n *Node) FinishExchange(now clock.Instant, address string, reply []byte) error {
	n.now = now
	decoder := wire.NewDecoder(reply)
	sender, records := decodeRecord(decoder), decodeRecords(decoder)
	if err := decoder.Finish(); err != nil {
		n.FailExchange(now, address)
		return err
	}
	var changed []*member
	for _, r := range append(records, sender) {
		switch m := n.mergeRecord(r, sourceExchange); {
		case m == nil:
		case m.state == stateDead:
			// As gossip, a verdict of unknown age would pass for a recent one.
			n.queue.remove(m)
		default:
			changed = append(changed, m)
		}
	}
	if len(changed) <= maxForwardedRecords {
		for _, m := range changed {
			n.queue.push(m)
		}
	}
	if m := n.findPeer(sender.Name); m != nil && m.processID == sender.processID {
		n.handleTCPAnswer(m)
	}
	n.finishSeedAttempt(address, sender.Name)
	return nil
}

// FailExchange reports that address gave no reply.
func (n *Node) FailExchange(now clock.Instant, address string) {
	n.now = now
	n.finishSeedAttempt(address, "")
}
