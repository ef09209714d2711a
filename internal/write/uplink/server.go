package uplink

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/slowgateway"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/write/block"
	"github.com/quorlog/quorlog/internal/write/forward"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

// Leader executes operations on a voter. Each method fails with problem.NotLeader while the
// voter does not lead. problem.RequestIDConflict must refer to a committed append.
type Leader interface {
	// PrepareBlock does the work on requests that needs no order. submit must follow once, and gives each request its replies. Neither waits for over a few milliseconds.
	PrepareBlock(requests []sequencer.Request) (submit func())
	service.RequestFinder
	service.CommitConfirmer
	// CallState is logstate.Caller.
	CallState(ctx context.Context, request []byte) (reply []byte, err error)
	// ListAssignments returns the owners of the voter slots. It needs no leadership.
	ListAssignments() service.VoterAssignments
}

// ServerConfig holds a Server's dependencies. All except GetIncarnationNonce are required.
type ServerConfig struct {
	Identity *transport.Identity
	// GetZone, unless nil, returns the zone of a member.
	GetZone func(name string) string
	Leader  Leader
	// GetLeadership returns this voter's own view. Members send to a voter as soon as it names
	// itself with HasQuorum, so it should do that only once Leader accepts operations.
	GetLeadership func() service.Leadership
	// GetLeaderSilence returns the time since the last heartbeat of the leader that this voter follows.
	GetLeaderSilence func() time.Duration
	// GetIncarnationNonce, unless nil, is raft.Replica.GetVerifiedNonce.
	GetIncarnationNonce func() uint64
	// Client is this voter's own uplink. It carries the requests of members that cannot reach the
	// leader, and its CommittedLog answers log position requests.
	Client *Client
	Logger *slog.Logger
	// HasFewThreads treats members on this host like remote ones, so that they merge their packets too.
	HasFewThreads bool
	// MaxPendingBytes is that of admission.Grantor.
	MaxPendingBytes int
}

// Server is a voter's side of every member's uplink.
type Server struct {
	config            ServerConfig
	leadershipChanged notify.Signal
	receiptKeys       receiptKeyTable
	blocks            sequencer.BlockReader
	gate              readGate
	// These count what has arrived from other hosts since the last interval of load.
	remoteReadCount, remoteFrameCount atomic.Int64
	loadSurged                        notify.Signal

	// mutex is held from reading the leadership to queueing it, so that no connection gets an
	// older announcement after a newer one.
	mutex sync.Mutex
	// assignments is what latest has in encoded form.
	assignments service.VoterAssignments
	// groups maps each connection to its announcement group.
	groups          map[*transport.Conn]int
	load            forward.LoadMeter
	connectionCount int
	latest          announcement
	// urgentUntil holds the connections that have sent an urgent ping.
	urgentUntil map[*transport.Conn]time.Time
	// probedGateways holds the connections that have sent a probe request, with their records in slowGateways.
	probedGateways map[*transport.Conn]*slowgateway.Gateway
	slowGateways   slowgateway.Detector
	// needsBroadcast is true while some connections have not been sent the latest leadership.
	needsBroadcast bool
}

// NewServer returns a Server. It announces changes only while Run is running.
func NewServer(config ServerConfig) *Server {
	s := &Server{
		config: config, leadershipChanged: notify.NewSignal(), loadSurged: notify.NewSignal(),
		groups: map[*transport.Conn]int{}, urgentUntil: map[*transport.Conn]time.Time{},
		probedGateways: map[*transport.Conn]*slowgateway.Gateway{}, receiptKeys: receiptKeyTable{byMember: map[string]*storedReceiptKey{}},
	}
	s.blocks.FindAuthenticator = s.receiptKeys.findAuthenticator
	s.blocks.Grantor.MaxPendingBytes = config.MaxPendingBytes
	s.gate.getBacklogBytes, s.gate.maxBacklogBytes = s.blocks.Grantor.GetBacklogBytes, int(gateQueueShare*float64(config.MaxPendingBytes))
	config.Client.setLocalServer(s)
	return s
}

// ObserveCommitDuration calls admission.Grantor.ObserveCommitDuration.
func (s *Server) ObserveCommitDuration(duration time.Duration) {
	s.blocks.Grantor.ObserveCommitDuration(duration)
}

// IsOverloaded calls admission.Grantor.IsLimiting.
func (s *Server) IsOverloaded() bool { return s.blocks.Grantor.IsLimiting() }

// ServeConn is the transport.Handler of transport.ChannelUplink.
func (s *Server) ServeConn(conn *transport.Conn) {
	var queries errgroup.Group
	var usedCredit version3Credit
	var turn readTurn
	queries.SetLimit(maxConcurrentQueries)
	s.addConnection(conn)
	s.sendAnnouncement(conn)
	for isRemote, requestCount := s.isMetered(conn), 0; ; {
		frame, err := conn.Receive()
		if err != nil {
			break
		}
		frameRequestCount := 1
		if frame.Kind == kindBlock {
			frameRequestCount, err = s.handleBlock(conn, frame.Payload, &turn)
		} else if isVersion3Append(conn, frame) {
			err = s.handleVersion3Append(conn, frame.Payload, &usedCredit)
		} else {
			err = s.handleFrame(conn, frame, &queries)
		}
		if err != nil {
			s.config.Logger.Warn("closing an uplink connection after an invalid frame", "member", conn.Peer().Name, "error", err)
			break
		}
		if requestCount += frameRequestCount; isRemote && !conn.HasBufferedFrame() {
			s.countRemoteRead(int64(requestCount))
			requestCount = 0
		}
	}
	s.removeConnection(conn)
	conn.Close()
	_ = queries.Wait() // Queries report their errors in replies.
}

func (s *Server) handleFrame(conn *transport.Conn, frame transport.Frame, queries *errgroup.Group) error {
	switch frame.Kind {
	case kindRequest:
		return s.handleRequest(conn, frame.Payload, queries)
	case kindUrgentPing:
		s.markUrgent(conn)
		s.sendAnnouncement(conn)
	case kindPing:
		s.sendAnnouncement(conn)
	case kindReceiptKey:
		return s.receiptKeys.storeKey(conn.Context(), conn.Peer().Name, frame.Payload)
	case kindLogPositionRequest, kindLogPositionRetry:
		hasTimeout := frame.Kind == kindLogPositionRequest
		requested, err := decodeLogPosition(frame.Payload)
		if err == nil && !queries.TryGo(func() error { s.answerLogPositionRequest(conn, requested, hasTimeout); return nil }) {
			err = fmt.Errorf("a tip request follows %d unanswered queries", maxConcurrentQueries)
		}
		return err
	case kindProbeRequest:
		s.addProbedGateway(conn)
	case kindEcho:
		return s.handleEcho(conn, frame.Payload)
	default:
		return fmt.Errorf("unexpected frame kind %d", frame.Kind)
	}
	return nil
}

func (s *Server) handleBlock(conn *transport.Conn, payload []byte, turn *readTurn) (appendCount int, err error) {
	err = decodeBlockFrame(payload, func(received *block.Block) {
		appendCount = len(received.Entries)
		now := clock.Now()
		if turn.isEnded(now, received) {
			runtime.Gosched()
		}
		s.gate.waitForCapacity(now, received)
		s.submitBlock(received, blockSender{conn})
	})
	return appendCount, err
}

// submitBlock takes a valid block. It retains no Entry, and may call sender before it returns.
func (s *Server) submitBlock(received *block.Block, sender block.Sender) {
	if received.IsIndirect {
		s.config.Client.submitPeerBlock(received, sender)
	} else {
		s.prepareBlock(received, sender)()
	}
}

// prepareBlock is Leader.PrepareBlock for a valid block without IsIndirect. It retains no Entry.
func (s *Server) prepareBlock(received *block.Block, sender block.Sender) (submit func()) {
	return s.config.Leader.PrepareBlock(s.blocks.ReadBlock(clock.Now(), received, sender))
}

func (s *Server) handleRequest(conn *transport.Conn, payload []byte, queries *errgroup.Group) error {
	request, err := decodeRequest(payload)
	if err != nil {
		return err
	}
	id := request.ID
	if request.Kind == forward.KindState {
		if err := logstate.AuthorizeCall(conn.Peer().Role, request.Append.Payload); err != nil {
			sendReply(conn, id, forward.Outcome{Problem: convertError(err, problem.Forbidden)})
			return nil
		}
	}
	if request.IsIndirect {
		s.forwardRequest(conn, request)
	} else {
		s.startQuery(conn, request, queries)
	}
	return nil
}

func (s *Server) forwardRequest(conn *transport.Conn, request forward.Request) {
	client, receiver := s.config.Client, &peerCompletion{conn: conn, id: request.ID}
	client.applyInput(func(now clock.Instant) {
		client.forwarder.SubmitForPeer(now, request.Operation, now.Add(request.Timeout), attemptToken{completion: receiver})
	})
}

func (s *Server) startQuery(conn *transport.Conn, request forward.Request, queries *errgroup.Group) {
	isStarted := queries.TryGo(func() error {
		ctx, cancel := context.WithTimeout(conn.Context(), request.Timeout)
		defer cancel()
		var outcome forward.Outcome
		var err error
		switch request.Kind {
		case forward.KindFindRequest:
			outcome.Receipt, err = s.config.Leader.FindRequest(ctx, request.Append.RequestID)
		case forward.KindFindRequestAt:
			outcome.Receipt, err = service.FindRequestAt(ctx, s.config.Leader, request.Append.RequestID, request.ExpectedOffset)
		case forward.KindState:
			var reply []byte
			reply, err = s.config.Leader.CallState(ctx, request.Append.Payload)
			outcome.Document = string(reply)
		default:
			outcome.Commit, err = s.config.Leader.ConfirmCommit(ctx)
			outcome.LogStart = s.config.Client.logStart.Load()
		}
		outcome.Problem = convertError(err, problem.NoQuorum)
		sendReply(conn, request.ID, outcome)
		return nil
	})
	if !isStarted {
		detail := fmt.Sprintf("the leader already runs %d queries for this member; retry later", maxConcurrentQueries)
		sendReply(conn, request.ID, forward.Outcome{Problem: &problem.Error{Code: problem.Overloaded, Detail: detail}})
	}
}

func sendReply(conn *transport.Conn, id forward.TransmissionID, outcome forward.Outcome) {
	queueMessage(conn, kindReply, encodeReply, forward.Reply{ID: id, Outcome: outcome})
	conn.FlushAsync()
}

func convertError(err error, defaultCode problem.Code) *problem.Error {
	if err == nil {
		return nil
	}
	return problem.Convert(err, defaultCode)
}
