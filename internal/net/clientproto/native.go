// Package clientproto has the codecs of the client protocol, transport.ChannelClient.
//
// Every payload starts with a correlation ID. The client chooses it, and the server repeats it
// in the reply, so requests can be pipelined and answered in any order:
//
//	correlation ID uvarint | body
//
// A pipelined append looks like this:
//
//	request := native.Request{Kind: native.KindAppend, ID: 1, Timeout: timeout, Append: scan}
//	err := conn.Send(request.Kind, request.Encode(nil))
//	...
//	frame, err := conn.Receive()
//	reply, err := native.DecodeReply(frame) // reply.ID, and reply.Receipt or reply.Problem
//
// The protocol version in the transport handshake covers these formats.
package clientproto

import (
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// CorrelationID pairs replies with a request on one connection.
type CorrelationID uint64

// The kinds of request, each with the kind of its successful reply.
const (
	KindAppend         transport.Kind = iota + 1 // KindReceipt
	KindRead                                     // KindPage
	KindTail                                     // any number of KindPage; KindProblem ends the stream
	KindFind                                     // KindReceipt
	KindStatus                                   // KindDocument: service.Status
	KindMembers                                  // KindDocument: []service.Member
	KindDiscover                                 // KindDocument: Discovery
	KindAttest                                   // KindDone
	KindPing                                     // KindDone, or problem.Lagging from a slow gateway
	KindElections                                // KindDocument: service.ElectionReport
	KindElectionEvents                           // KindDocument: []service.ElectionEvent
	KindTransfer                                 // KindDocument: the new leader's name
	KindTicket                                   // KindDocument: event.IdempotencyToken
	KindGetCursor                                // KindDocument: service.Cursor
	KindListCursors                              // KindDocument: []service.CursorStatus
	KindWriteCursor                              // KindDocument: service.Cursor
)

// The requests about topics.
const (
	KindCreateTopic transport.Kind = iota + 24 // KindDocument: service.Topic
	KindGetTopic                               // KindDocument: service.Topic
	KindListTopics                             // KindDocument: []service.Topic
)

// KindClusterCommand needs wire version 4, and is answered with KindDone.
const KindClusterCommand transport.Kind = 32

// KindAssignVoter is answered with KindDocument: service.AssignProgress. It exists from wire version 4.
const KindAssignVoter transport.Kind = 33

// The requests about settings need wire version 4.
const (
	KindListSettings transport.Kind = iota + 36 // KindDocument: []service.Setting
	KindSetSetting                              // KindDocument: service.Setting
)

// KindCheckKafkaConsumer needs wire version 4, and is sent only by members. It is answered with KindDocument: bool.
const KindCheckKafkaConsumer transport.Kind = 40

// KindTrim needs wire version 4, and is answered with KindDocument: service.TrimResult.
const KindTrim transport.Kind = 44

// The requests about writers need wire version 4.
const (
	KindStartWriter  transport.Kind = iota + 52 // KindDocument: service.Writer
	KindDeleteWriter                            // KindDocument: null
	KindListWriters                             // KindDocument: []service.Writer
)

// IsTopicRequest reports whether kind is one of those.
func IsTopicRequest(kind transport.Kind) bool {
	return KindCreateTopic <= kind && kind <= KindListTopics
}

// The kinds of reply. Any request may be answered with KindProblem.
const (
	KindReceipt transport.Kind = iota + 64
	KindPage
	KindDocument
	KindDone
	KindProblem
	// KindDraining answers no request, and has the correlation ID 0. It tells a client that has sent a
	// DiscoveryQuery that the member is about to stop, and precedes the Discovery if that is already announced.
	KindDraining
)

// Discovery tells a client where else it can connect. Unlike the member list, its size does not
// grow with the cluster.
type Discovery struct {
	// Role is that of the answering member.
	Role service.Role `json:"role"`
	// Addresses holds a few live members of each role.
	Addresses map[service.Role][]string `json:"addresses"`
	// Zone is that of the answering member. Zones has the known zones of Addresses, and of the DiscoveryQuery's.
	Zone  string            `json:"zone,omitempty"`
	Zones map[string]string `json:"zones,omitempty"`
	// Origin is nil while the member follows no leader.
	Origin *service.LeaderIdentity `json:"origin,omitempty"`
	// Assignments is service.Status.Assignments.
	Assignments service.VoterAssignments `json:"assignments,omitempty"`
	// Voters replaces Assignments for members of wire version 3. It is empty from feature level 4 on,
	// because clients of that version refuse a server if most addresses differ from those that they knew.
	Voters []service.Endpoint `json:"voters,omitempty"`
	// SharedKafkaKeys has the routing keys with which Kafka clients on many hosts have reached the member.
	SharedKafkaKeys []uint64 `json:"shared_kafka_keys,omitempty"`
}
