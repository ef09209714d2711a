package swim

import (
	"fmt"
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const maxSignatureBytes = 64

// Signer holds the keys of the roles. With one, a member can accuse a voter or follower, which then
// refutes, but cannot state an address, process or incarnation for a member of another role.
type Signer interface {
	// SignAsRole returns nil for a role that has no key.
	SignAsRole(message []byte) []byte
	VerifyRole(role service.Role, message, signature []byte) bool
}

// Envelope is what the driver has verified about a packet.
type Envelope struct {
	SenderRole service.Role
	// ReceiverProcessID is the Message.ProcessID of the sender.
	ReceiverProcessID uint64
}

// encodeSignedPart returns the fields that only the member itself sets.
func (r *record) encodeSignedPart() []byte {
	encoder := wire.Encoder{Buffer: []byte("record")}
	(&record{Profile: r.Profile, incarnation: r.incarnation, processID: r.processID}).encode(&encoder)
	return encoder.Buffer
}

// getPrivilege orders records before their incarnations do. A gateway could otherwise take a
// voter's name with a record that states the gateway role.
func (r *record) getPrivilege() int {
	if r.signature == "" {
		return 0
	}
	return len(roles) - slices.Index(roles, r.Role)
}

func signRecord(signer Signer, r record) record {
	if signer != nil {
		r.signature = string(signer.SignAsRole(r.encodeSignedPart()))
	}
	return r
}

// isAuthentic checks a signature only if the view does not have it already.
func (n *Node) isAuthentic(r *record) bool {
	if n.signer == nil {
		return true
	}
	if m := n.byName[r.Name]; m != nil && m.signature == r.signature && m.Profile == r.Profile && m.incarnation == r.incarnation && m.processID == r.processID {
		return true
	}
	return n.signer.VerifyRole(r.Role, r.encodeSignedPart(), []byte(r.signature))
}

// RenewSignature announces this node's record again if the Signer has a new key.
func (n *Node) RenewSignature() {
	if current := n.self.record; signRecord(n.signer, current).signature != current.signature {
		n.refuteRecord(&current)
	}
}

// HandleAuthenticatedPacket is HandlePacket for a node with a Signer.
func (n *Node) HandleAuthenticatedPacket(now clock.Instant, payload []byte, envelope Envelope) error {
	p, err := n.decodeOwnClusterPacket(payload)
	if err != nil {
		return err
	}
	known := n.byName[p.sender.Name]
	if p.sender.Role != envelope.SenderRole || !n.isAuthentic(&p.sender) || known != nil && known.getPrivilege() > p.sender.getPrivilege() {
		return fmt.Errorf("a packet with the keys of a %s cannot be from the member %q", envelope.SenderRole, p.sender.Name)
	}
	if envelope.ReceiverProcessID == n.self.processID {
		n.applyPacket(now, p)
	} else if p.kind == kindPing {
		// A packet for another process may be a replay, so it changes nothing. Its sender may
		// also have missed this member's restart, and learns of that from the ack.
		n.sendPacket(&p.sender, packet{kind: kindAck, sequence: p.sequence, target: n.self.Name})
	}
	return nil
}
