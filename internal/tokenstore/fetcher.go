package tokenstore

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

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
)

// FetchRevocations keeps the Authenticator of dialer current until ctx ends. It asks a voter at
// the start, and whenever gossip shows that another member knows more revocations.
func FetchRevocations(ctx context.Context, dialer transport.Dialer, listVoters func() []service.Endpoint, logger *slog.Logger) {
	authenticator, retryDelay, loggedCount := dialer.Identity.Authenticator, minRetryDelay, 0
	defer authenticator.EndStartup()
	replyTimeout := minReplyTimeout
	for attempt := rand.IntN(1 << 16); ctx.Err() == nil; attempt++ {
		if voters := listVoters(); len(voters) == 0 || fetchFromVoter(ctx, dialer, voters[attempt%len(voters)].Address, replyTimeout) != nil {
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
