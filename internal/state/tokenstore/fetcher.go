package tokenstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/notify"
)

var (
	errNoVoter         = errors.New("gossip knows no voter; check --join, and that --credentials has the current gossip key")
	errMinorityOfLists = errors.New("only a minority of the voters has sent its list")
)

// fetchLists asks a voter at the start, when a renewal has failed, and when gossip shows that
// another member knows more revocations, which then take effect before the next renewal.
func (s *Subscriber) fetchLists(ctx context.Context) {
	outdated := s.Dialer.Identity.Authenticator.OutdatedSignal()
	for voterIndex := rand.IntN(1 << 16); ctx.Err() == nil; {
		voterIndex = s.fetchFromAnyVoter(ctx, voterIndex)
		select {
		case <-outdated: // This hint preceded the fetch. The next heartbeat repeats one that still holds.
		default:
		}
		notify.Sleep(ctx, minFetchInterval)
		for isDue := false; !isDue; {
			select {
			case <-time.After(maxFetchInterval - rand.N(maxFetchInterval/2)):
				isDue = s.IsWithoutQuorum()
			case <-outdated:
				isDue = true
			case <-s.fetchRequest:
				isDue = true
			case <-ctx.Done():
				return
			}
		}
	}
}

// fetchFromAnyVoter returns the voterIndex of the next call. A member that has had a lease
// makes only one attempt without a quorum, so that all members do not keep dialing the remaining voters.
func (s *Subscriber) fetchFromAnyVoter(ctx context.Context, voterIndex int) int {
	authenticator := s.Dialer.Identity.Authenticator
	retryDelay, replyTimeout, warningTime := retryBackoff.Min, minReplyTimeout, time.Now().Add(auth.StartupTimeout)
	for ; ctx.Err() == nil; voterIndex++ {
		err := errNoVoter
		if voters := s.ListVoters(); len(voters) > 0 {
			err = s.fetchFromVoter(ctx, voters[voterIndex%len(voters)].Address, replyTimeout)
		}
		if err == nil {
			break
		}
		if authenticator.HasConfirmedRevocations() && s.IsWithoutQuorum() {
			return voterIndex + 1
		}
		// A member without a list shows nobody its status, so only its log can name the cause.
		if now := time.Now(); now.After(warningTime) && ctx.Err() == nil {
			warningTime = now.Add(warningInterval)
			s.Logger.Warn("cannot fetch the list of revoked tokens; retrying", "error", err)
		}
		notify.Sleep(ctx, backoff.AddJitter(retryDelay, rand.Float64()))
		retryDelay, replyTimeout = retryBackoff.GetDelay(retryDelay), min(replyTimeout+confirmationDelay, maxReplyTimeout)
	}
	return voterIndex
}

// fetchFromVoter succeeds once it has a confirmed list.
func (s *Subscriber) fetchFromVoter(ctx context.Context, address string, replyTimeout time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	conn, err := sendRequest(ctx, s.Dialer, address, kindFetch, nil)
	if err != nil {
		return err
	}
	conn.SetReceiveDeadline(time.Now().Add(replyTimeout))
	for {
		reply, err := receiveReply(conn)
		if err != nil {
			return err
		}
		update, err := decodeList(reply)
		if err != nil {
			return err
		}
		if reply.Kind != kindUnconfirmedIDs {
			s.applyUpdate(startTime, update)
			return nil
		}
		// Requests need the next voter's list sooner than this one's confirmation. The next round waits for that, in case only a minority is reachable.
		isNew := !slices.Contains(s.mergedVoterNames, conn.Peer().Name)
		if !s.applyUnconfirmedList(conn.Peer().Name, update.revokedIDs) && isNew {
			return errMinorityOfLists
		}
	}
}

func (s *Subscriber) applyUnconfirmedList(voterName string, revokedIDs []auth.TokenID) (hasMajority bool) {
	s.Dialer.Identity.Authenticator.AddRevocations(revokedIDs)
	if !slices.Contains(s.mergedVoterNames, voterName) {
		s.mergedVoterNames = append(s.mergedVoterNames, voterName)
	}
	authenticator := s.Dialer.Identity.Authenticator
	if 2*len(s.mergedVoterNames) > max(s.CountVoters(), len(s.ListVoters())) {
		authenticator.RecordMajorityList()
	}
	return authenticator.HasMajorityList()
}
