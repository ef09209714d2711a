package tokenstore

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/quorlog/quorlog/internal/auth"
	"github.com/quorlog/quorlog/internal/notify"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

const (
	// dialTimeout lets a new member pass two silent voters within auth.StartupTimeout.
	dialTimeout = 1200 * time.Millisecond
	// The wait for one voter's confirmation starts short, because that voter may be catching up.
	minReplyTimeout = 3 * confirmationDelay
	maxReplyTimeout = 2 * time.Second
	minRetryDelay   = 5 * time.Millisecond
	maxRetryDelay   = 250 * time.Millisecond
	// minFetchInterval bounds the load that a false count in gossip can cause.
	minFetchInterval = time.Second
	// maxFetchInterval bounds the delay of a revocation on a member that receives no gossip.
	maxFetchInterval = 5 * time.Minute
	warningInterval  = time.Minute
)

var errNoVoter = errors.New("gossip knows no voter; check --join, and that --credentials has the current gossip key")

// FetchRevocations keeps the Authenticator of dialer current until ctx ends. It asks a voter at
// the start, and whenever gossip shows that another member knows more revocations.
func FetchRevocations(ctx context.Context, dialer transport.Dialer, listVoters func() []service.Endpoint, logger *slog.Logger) {
	authenticator, retryDelay, loggedCount := dialer.Identity.Authenticator, minRetryDelay, 0
	defer authenticator.EndStartup()
	replyTimeout, warningTime := minReplyTimeout, time.Now().Add(auth.StartupTimeout)
	for attempt := rand.IntN(1 << 16); ctx.Err() == nil; attempt++ {
		err := errNoVoter
		if voters := listVoters(); len(voters) > 0 {
			err = fetchFromVoter(ctx, dialer, voters[attempt%len(voters)].Address, replyTimeout)
		}
		if err != nil {
			// A member without a list shows nobody its status, so only its log can name the cause.
			if now := time.Now(); now.After(warningTime) && !authenticator.HasConfirmedRevocations() && ctx.Err() == nil {
				warningTime = now.Add(warningInterval)
				logger.Warn("cannot fetch the list of revoked tokens; retrying", "error", err)
			}
			notify.Sleep(ctx, retryDelay)
			retryDelay, replyTimeout = min(2*retryDelay, maxRetryDelay), min(replyTimeout+confirmationDelay, maxReplyTimeout)
			continue
		}
		retryDelay, replyTimeout = minRetryDelay, minReplyTimeout
		if count := authenticator.CountRevocations(); count > loggedCount {
			loggedCount = count
			logger.Info("learned of revoked tokens", "count", count)
		}
		outdated := authenticator.OutdatedSignal()
		select {
		case <-outdated: // This hint preceded the fetch. The next heartbeat repeats one that still holds.
		default:
		}
		notify.Sleep(ctx, minFetchInterval)
		notify.WaitWithTimeout(ctx, outdated, maxFetchInterval-rand.N(maxFetchInterval/2))
	}
}

// fetchFromVoter succeeds once it has a confirmed list.
func fetchFromVoter(ctx context.Context, dialer transport.Dialer, address string, replyTimeout time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := sendRequest(ctx, dialer, address, kindFetch, nil)
	if err != nil {
		return err
	}
	conn.SetReceiveDeadline(time.Now().Add(replyTimeout))
	for isConfirmed := false; !isConfirmed; {
		reply, err := receiveReply(conn)
		if err != nil {
			return err
		}
		ids, err := decodeIDs(reply.Payload)
		if err != nil {
			return err
		}
		isConfirmed = reply.Kind == kindConfirmedIDs
		dialer.Identity.Authenticator.AddRevocations(ids, isConfirmed)
	}
	return nil
}
