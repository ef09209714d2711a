package swim

import (
	"bytes"
	"crypto/sha512"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

// roleSigner can sign only as its own role.
type roleSigner service.Role

func (s roleSigner) SignAsRole(message []byte) []byte {
	if service.Role(s) == service.RoleGateway {
		return nil
	}
	digest := sha512.Sum512(append([]byte(s), message...))
	return digest[:]
}

func (roleSigner) VerifyRole(role service.Role, message, signature []byte) bool {
	return bytes.Equal(roleSigner(role).SignAsRole(message), signature)
}

func newSigningNode(name string, role service.Role, processID uint64) *Node {
	return New(Config{Profile: Profile{Name: name, Role: role, Address: name + ":1"}, ProcessID: processID, Signer: roleSigner(role), Random: rand.New(rand.NewPCG(1, 1))}, 0)
}

func deliverAs(role service.Role, receiver *Node, p packet) error {
	return receiver.HandleAuthenticatedPacket(0, p.encode(), Envelope{SenderRole: role, ReceiverProcessID: receiver.self.processID})
}

func TestOtherRolesCannotStateAVotersRecord(t *testing.T) {
	voter := newSigningNode("voter", service.RoleVoter, 1).self.record
	for _, role := range []service.Role{service.RoleGateway, service.RoleFollower} {
		for name, alter := range map[string]func(*record){
			"address":           func(r *record) { r.Address = "false:1" },
			"irrefutable death": func(r *record) { r.incarnation, r.state = math.MaxUint64, stateLeft },
			"role":              func(r *record) { r.Role = role },
			"extra voter":       func(r *record) { r.Name = "extra" },
		} {
			receiver, sender, altered := newSigningNode("receiver", service.RoleGateway, 2), newSigningNode("sender", role, 3).self.record, voter
			receiver.mergeGossip(voter)
			altered.incarnation++
			alter(&altered)
			for _, invalid := range []record{altered, signRecord(roleSigner(role), altered)} {
				_ = deliverAs(role, receiver, packet{sender: sender, records: []record{invalid}})
				_, _ = receiver.AnswerExchange(0, (&exchangeRequest{sender: invalid}).encode())
				if deliverAs(role, receiver, packet{kind: kindHeartbeat, sender: invalid}) == nil || deliverAs(role, receiver, packet{kind: kindHeartbeat, sender: voter}) == nil {
					t.Errorf("%s: a %s sent a voter's heartbeat", name, role)
				}
			}
			if listed := receiver.ListEndpoints(service.RoleVoter); !slices.Equal(listed, []service.Endpoint{{Name: "voter", Address: "voter:1"}}) || receiver.byName["voter"].incarnation != 0 {
				t.Errorf("%s: a %s changed the voters to %v", name, role, listed)
			}
		}
	}
}

func TestVoterReplacesAGatewayThatTookItsName(t *testing.T) {
	receiver, voter := newSigningNode("receiver", service.RoleGateway, 2), newSigningNode("voter", service.RoleVoter, 1)
	receiver.mergeGossip(record{Profile: Profile{Name: "voter", Role: service.RoleGateway, Address: "false:1"}, incarnation: math.MaxUint64})
	if err := deliverAs(service.RoleVoter, receiver, packet{sender: voter.self.record}); err != nil || len(receiver.ListEndpoints(service.RoleVoter)) != 1 {
		t.Errorf("error is %v, and the members are %v", err, receiver.ListMembers(0))
	}
}

func TestPingForAnotherProcessIsAnsweredAndChangesNothing(t *testing.T) {
	receiver, ping := newSigningNode("receiver", service.RoleGateway, 2), packet{kind: kindPing, sender: newSigningNode("voter", service.RoleVoter, 1).self.record}
	err := receiver.HandleAuthenticatedPacket(0, ping.encode(), Envelope{SenderRole: service.RoleVoter, ReceiverProcessID: 7})
	if packets := receiver.Advance(0).Packets; err != nil || len(receiver.ListMembers(0)) != 1 || len(packets) != 1 || packets[0].ProcessID != 1 {
		t.Errorf("error is %v, the members are %v and the packets are %v", err, receiver.ListMembers(0), packets)
	}
}

func TestLargestSignedRecordsFitAPacket(t *testing.T) {
	name := strings.Repeat("n", maxNameBytes)
	profile := Profile{Name: name, Role: service.RoleVoter, Address: strings.Repeat("a", maxAddressBytes), HTTPURL: strings.Repeat("u", maxHTTPURLBytes)}
	sender := signRecord(roleSigner(service.RoleVoter), record{Profile: profile, incarnation: math.MaxUint64})
	accused := sender
	accused.age, accused.suspicionReports = purgeAge, slices.Repeat([]suspicionReport{{accuser: name}}, maxSuspicionReports)
	if length := len((&packet{sequence: math.MaxUint64, target: name, sender: sender, records: []record{accused}}).encode()); length > MaxPacketBytes {
		t.Errorf("the packet has %d bytes and the limit is %d", length, MaxPacketBytes)
	}
}
