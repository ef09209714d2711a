package tokenstore

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Subscriber keeps a member's list of tokens and its lease current. It fetches the whole list from
// any voter, and then asks the leader for the changes over the open uplink. All exported fields are required.
type Subscriber struct {
	// Dialer's Identity has the Authenticator.
	Dialer     transport.Dialer
	ListVoters func() []service.Endpoint
	// CountVoters includes the voters that ListVoters omits. It is 0 while their number is unknown.
	CountVoters func() int
	ListChanges func(context.Context, logstate.ChangeQuery) ([]service.StateEntry, event.Index, error)
	// IsWithoutQuorum reports whether the uplink refuses every request.
	IsWithoutQuorum func() bool
	// GetEndOffset returns the end of the committed log as this member knows it.
	GetEndOffset func() event.Offset
	Logger       *slog.Logger

	fetchRequest notify.Signal
	// mergedVoterNames has the voters that have sent an unconfirmed list. It belongs to fetchLists.
	mergedVoterNames []string
	// endOffsetTimer fires only if a renewal is late.
	endOffsetTimer *time.Timer

	// mutex orders the updates, so that a lease never confirms an update that is only partly applied.
	mutex sync.Mutex
	// index is the batch through which the list is complete.
	index       event.Index
	loggedCount int
}

// listUpdate is a confirmed list, or the confirmed changes of one.
type listUpdate struct {
	revokedIDs, listedIDs []auth.TokenID
	index                 event.Index
}

// Run returns when ctx ends.
func (s *Subscriber) Run(ctx context.Context) {
	authenticator := s.Dialer.Identity.Authenticator
	authenticator.SetQuorumCheck(s.IsWithoutQuorum)
	defer authenticator.EndStartup()
	s.fetchRequest = notify.NewSignal()
	s.endOffsetTimer = time.AfterFunc(auth.LeaseDuration, func() { authenticator.RecordEndOffset(s.GetEndOffset()) })
	defer s.endOffsetTimer.Stop()
	var fetcher sync.WaitGroup
	defer fetcher.Wait()
	fetcher.Go(func() { s.fetchLists(ctx) })
	s.renewLeases(ctx)
}

func (s *Subscriber) renewLeases(ctx context.Context) {
	authenticator := s.Dialer.Identity.Authenticator
	for delay := rand.N(renewalInterval); ; {
		maxAge := auth.MaxConfirmationAge
		select {
		case <-time.After(delay):
		case <-authenticator.RenewalSignal():
			maxAge = 0 // The request may have a token that was created a moment ago.
		case <-ctx.Done():
			return
		}
		delay = renewalInterval - rand.N(renewalInterval/8)
		if !authenticator.HasConfirmedRevocations() {
			continue // The whole list comes from any voter, which spares the leader's link.
		}
		startTime := time.Now()
		err := s.renewLease(ctx, startTime, maxAge)
		if err != nil && !s.IsWithoutQuorum() {
			s.fetchRequest.Notify()
		}
		if err != nil {
			delay = retryBackoff.Max
		}
		if err != nil || maxAge == 0 {
			notify.Sleep(ctx, minRenewalInterval-time.Since(startTime))
		}
	}
}

func (s *Subscriber) renewLease(ctx context.Context, startTime time.Time, maxAge time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	s.mutex.Lock()
	query := logstate.ChangeQuery{Prefix: keyPrefix, AfterIndex: s.index, MaxAge: maxAge}
	s.mutex.Unlock()
	entries, index, err := s.ListChanges(ctx, query)
	if err == nil {
		s.applyUpdate(startTime, newListUpdate(entries, index))
	}
	return err
}

// newListUpdate skips a record that it cannot decode, whose token is then refused as unlisted.
func newListUpdate(entries []service.StateEntry, index event.Index) listUpdate {
	update := listUpdate{index: index}
	for _, entry := range entries {
		if record, err := decodeRecord(entry.Value); err == nil && record.IsRevoked {
			update.revokedIDs = append(update.revokedIDs, record.ID)
		} else if err == nil {
			update.listedIDs = append(update.listedIDs, record.ID)
		}
	}
	return update
}

// applyUpdate takes the answer to a request that was sent at or after startTime.
func (s *Subscriber) applyUpdate(startTime time.Time, update listUpdate) {
	authenticator := s.Dialer.Identity.Authenticator
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.index = max(s.index, update.index)
	authenticator.AddRevocations(update.revokedIDs)
	authenticator.AddListedTokens(update.listedIDs)
	authenticator.RenewLease(auth.Lease{StartTime: startTime, Duration: auth.LeaseDuration})
	authenticator.RecordEndOffset(s.GetEndOffset())
	s.endOffsetTimer.Reset(time.Until(startTime.Add(auth.LeaseDuration - endOffsetMargin)))
	if count := authenticator.CountRevocations(); count > s.loggedCount {
		s.loggedCount = count
		s.Logger.Info("learned of revoked tokens", "count", count)
	}
}
