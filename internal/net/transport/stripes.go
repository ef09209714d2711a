package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/internal/base/wire"
)

// One TCP stream uses one path and one CPU of each hop, and on some networks carries less than the log. A busy connection
// of stripedChannels therefore continues on stripeCount further streams, the stripes. Its users see the same frames in the same order.
//
//  1. The dialing side dials each stripe on ChannelStripe, and gets kindStripeToken on it.
//  2. It sends kindAttachStripes on the connection, with all tokens.
//  3. After each stripeTurnBytes, either side sends kindNextStripe, and continues on the next stripe.
//
// A failure of any stream closes all of them. See journal/decisions/striping.md.
const (
	kindStripeToken Kind = 253 + iota
	kindAttachStripes
	kindNextStripe

	stripeTokenBytes = 16
)

var stripedChannels = []Channel{ChannelRaft, ChannelFeed}

type stripeToken [stripeTokenBytes]byte

type stripe struct {
	*Conn
	// frames is closed after receiveError is set.
	frames       chan Frame
	receiveError error
}

// stripeSet is the state of a connection that may get stripes. A stream number is 0 for the connection's own, or a stripe's index plus one.
type stripeSet struct {
	conn *Conn
	// Only the dialing side has dialer, and only the accepting side has offers.
	dialer *Dialer
	offers *stripeOffers
	// attached is nil, or has stripeCount elements.
	attached atomic.Pointer[[]*stripe]
	// receiveNumber is changed only by the receiving goroutine.
	receiveNumber atomic.Int32

	mutex                 sync.Mutex
	sendNumber, turnBytes int
	// periodBytes were sent or received since periodStart.
	periodBytes int
	periodStart time.Time
	isDialing   bool
}

func (c *Conn) allowStripes(dialer *Dialer, offers *stripeOffers) {
	if c.version >= wire.Version4 && slices.Contains(stripedChannels, c.peer.Channel) {
		c.stripes = &stripeSet{conn: c, dialer: dialer, offers: offers, periodStart: time.Now()}
	}
}

// listStripes accepts a nil s.
func (s *stripeSet) listStripes() []*stripe {
	if s != nil {
		if attached := s.attached.Load(); attached != nil {
			return *attached
		}
	}
	return nil
}

func (s *stripeSet) queueFrame(kind Kind, payloadLength int, parts [][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stream, stripes := s.conn, s.listStripes()
	if s.sendNumber > 0 {
		stream = stripes[s.sendNumber-1].Conn
	}
	if err := stream.queueFrame(kind, payloadLength, parts); err != nil {
		return err
	}
	if stripes == nil {
		s.countBytesLocked(payloadLength)
	} else if s.turnBytes += payloadLength; s.turnBytes >= stripeTurnBytes && stream.queueFrame(kindNextStripe, 0, nil) == nil {
		s.sendNumber, s.turnBytes = s.sendNumber%stripeCount+1, 0
	}
	return nil
}

func (s *stripeSet) receiveFrame() (frame Frame, err error) {
	for err == nil {
		stripes := s.listStripes()
		number := s.receiveNumber.Load()
		if number == 0 {
			frame, err = s.conn.receiveFrame()
		} else {
			frame, err = stripes[number-1].takeFrame(s.conn.receiver.deadline)
		}
		switch {
		case err != nil:
		case frame.Kind == kindNextStripe && s.listStripes() != nil:
			s.receiveNumber.Store(number%stripeCount + 1)
		case frame.Kind == kindAttachStripes && s.offers != nil && stripes == nil:
			err = s.acceptStripes(frame.Payload)
		default:
			if stripes == nil {
				s.mutex.Lock()
				s.countBytesLocked(len(frame.Payload))
				s.mutex.Unlock()
			}
			return frame, nil
		}
	}
	return Frame{}, err
}

// HasUnreadBytes reports whether the next bytes for Receive have arrived, and wait for it. Any goroutine may call it.
func (c *Conn) HasUnreadBytes() bool {
	if c.stripes != nil {
		if number := c.stripes.receiveNumber.Load(); number > 0 {
			next := c.stripes.listStripes()[number-1]
			return len(next.frames) > 0 || next.HasUnreadBytes()
		}
	}
	return c.GetStreamProgress().UnreadBytes > 0
}

func (s *stripeSet) countBytesLocked(byteCount int) {
	if s.periodBytes += byteCount; s.periodBytes < stripeLoadBytes {
		return
	}
	if s.dialer != nil && !s.isDialing && time.Since(s.periodStart) < stripeLoadPeriod {
		s.isDialing = true
		go s.dialStripes()
	}
	s.periodBytes, s.periodStart = 0, time.Now()
}

// dialStripes leaves the connection as it is if a dial fails. The next busy period tries again.
func (s *stripeSet) dialStripes() {
	ctx, cancel := context.WithTimeout(s.conn.ctx, stripeDialTimeout)
	defer cancel()
	conns, tokens := make([]*Conn, stripeCount), make([][]byte, stripeCount)
	errs := make([]error, stripeCount)
	var dials sync.WaitGroup
	for i := range conns {
		dials.Go(func() { conns[i], tokens[i], errs[i] = s.dialStripe(ctx) })
	}
	dials.Wait()
	defer s.conn.Flush()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDialing = false
	if errors.Join(errs...) != nil {
		closeConns(conns)
		return
	}
	// The peer may use the stripes as soon as another goroutine has flushed this frame.
	if s.attachStripes(conns); s.conn.queueFrame(kindAttachStripes, stripeCount*stripeTokenBytes, tokens) != nil {
		s.conn.Close()
	}
}

// dialStripe may return conn with an error.
func (s *stripeSet) dialStripe(ctx context.Context) (conn *Conn, token []byte, err error) {
	if conn, err = s.dialer.Dial(ctx, s.conn.socket.RemoteAddr().String(), ChannelStripe); err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	frame, err := conn.Receive()
	if err == nil && (frame.Kind != kindStripeToken || len(frame.Payload) != stripeTokenBytes) {
		err = fmt.Errorf("%w: a stripe starts with kind %d and %d bytes", ErrMalformedFrame, frame.Kind, len(frame.Payload))
	}
	return conn, frame.Payload, errors.Join(err, copyUserTimeout(conn.raw, s.conn.raw))
}

func (s *stripeSet) acceptStripes(tokens []byte) error {
	if len(tokens) != stripeCount*stripeTokenBytes {
		return fmt.Errorf("%w: the stripes' tokens have %d bytes, expected %d", ErrMalformedFrame, len(tokens), stripeCount*stripeTokenBytes)
	}
	var conns []*Conn
	for token := range slices.Chunk(tokens, stripeTokenBytes) {
		if offered, exists := s.offers.conns.LoadAndDelete(stripeToken(token)); exists {
			conns = append(conns, offered.(*Conn))
		}
	}
	if len(conns) < stripeCount {
		closeConns(conns)
		return fmt.Errorf("%w: %d of the %d stated stripes are open", ErrMalformedFrame, len(conns), stripeCount)
	}
	s.attachStripes(conns)
	return nil
}

func closeConns(conns []*Conn) {
	for _, conn := range conns {
		if conn != nil {
			conn.Close()
		}
	}
}

func (s *stripeSet) attachStripes(conns []*Conn) {
	stripes := make([]*stripe, len(conns))
	for i, conn := range conns {
		stripes[i] = &stripe{Conn: conn, frames: make(chan Frame, stripeQueueLength)}
		context.AfterFunc(conn.ctx, s.conn.Close)
		context.AfterFunc(s.conn.ctx, func() {
			if s.conn.isAborted.Load() {
				conn.Abort()
			}
			conn.Close()
		})
		go stripes[i].receiveFrames()
	}
	s.attached.Store(&stripes)
}

// receiveFrames also notices the failure of a stripe that has lost frames, and on which no further one is sent.
func (s *stripe) receiveFrames() {
	defer close(s.frames)
	for {
		var frame Frame
		if frame, s.receiveError = s.Receive(); s.receiveError != nil {
			break
		}
		select {
		case s.frames <- frame:
		case <-s.ctx.Done():
			s.receiveError = net.ErrClosed
			return
		}
	}
	// After the peer's Close, the other stripes may still have frames.
	if !errors.Is(s.receiveError, io.EOF) {
		s.Close()
	}
}

func (s *stripe) takeFrame(deadline time.Time) (Frame, error) {
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	select {
	case frame, isOpen := <-s.frames:
		if !isOpen {
			return Frame{}, s.receiveError
		}
		return frame, nil
	case <-timeout:
		return Frame{}, os.ErrDeadlineExceeded
	}
}

// stripeOffers maps the stripeToken of each accepted stripe to its *Conn, until a connection attaches it.
type stripeOffers struct{ conns sync.Map }
