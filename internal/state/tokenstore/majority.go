package tokenstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// lookupTimeout bounds FindInMajority, which waits for every voter.
const lookupTimeout = 3 * time.Second

// FindInMajority is the argument of auth.Authenticator.SetMajorityLookup.
func (s *Server) FindInMajority(id auth.TokenID) (stored auth.StoredToken, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	var mutex sync.Mutex
	answerCount := 0
	addAnswer := func(records []Record, err error) {
		if err != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		answerCount++
		for _, record := range records {
			stored.IsListed, stored.IsRevoked = true, stored.IsRevoked || record.IsRevoked
		}
	}
	var lookups sync.WaitGroup
	for _, voter := range s.ListVoters() {
		if voter.Name != s.Dialer.Identity.Name {
			lookups.Go(func() { addAnswer(s.fetchStoredRecords(ctx, voter, id)) })
		}
	}
	addAnswer(s.findStoredRecords(ctx, id))
	lookups.Wait()
	if answerCount <= s.VoterCount/2 {
		err = problem.Errorf(problem.NoQuorum, "%d of %d voters answer from an intact log, so the token may have been revoked; "+
			"start more voters, or run `quorlog recover` with the admin directory as --credentials, which has the signing key", answerCount, s.VoterCount)
	}
	return stored, err
}

func (s *Server) fetchStoredRecords(ctx context.Context, voter service.Endpoint, id auth.TokenID) ([]Record, error) {
	conn, err := openConn(ctx, s.Dialer, voter.Address)
	if err != nil {
		return nil, err
	}
	// The name check keeps one voter from counting twice after a change of addresses.
	if conn.Peer().Name != voter.Name {
		return nil, problem.Errorf(problem.NoQuorum, "%s has %s, expected %s", voter.Address, conn.Peer().Name, voter.Name)
	}
	if err := conn.Send(kindFindStored, id[:]); err != nil {
		return nil, err
	}
	reply, err := receiveReply(conn)
	if err != nil {
		return nil, err
	}
	return decodeRecords(reply.Payload)
}

func (s *Server) sendStoredRecords(ctx context.Context, conn *transport.Conn, payload []byte) error {
	if len(payload) != len(auth.TokenID{}) {
		return problem.Errorf(problem.InvalidRequest, "the token ID has %d bytes, expected %d", len(payload), len(auth.TokenID{}))
	}
	records, err := s.findStoredRecords(ctx, auth.TokenID(payload))
	if err != nil {
		return err
	}
	var reply []byte
	for _, record := range records {
		reply = append(reply, record.encode()...)
	}
	return conn.Send(kindRecords, reply)
}

// findStoredRecords includes the end of the log, which may have committed without this voter's knowledge.
func (s *Server) findStoredRecords(ctx context.Context, id auth.TokenID) (records []Record, err error) {
	if !s.HasIntactLog && !s.Authenticator.HasConfirmedRevocations() {
		return nil, problem.Errorf(problem.NoQuorum, "this voter's log may lack records that it has acknowledged")
	}
	key := keyPrefix + id.String()
	addRecord := func(value []byte) {
		if record, err := decodeRecord(value); err == nil {
			records = append(records, record)
		}
	}
	commitIndex, batches := s.ListUncommittedBatches()
	for _, batch := range batches {
		writes, err := batch.DecodeControlRecords()
		if err != nil {
			return nil, err
		}
		for _, write := range writes {
			if write.Key == key {
				addRecord(write.Value)
			}
		}
	}
	err = s.Replica.WaitUntil(ctx, func(machine *logstate.Machine) bool {
		if machine.LogPosition().Index < commitIndex {
			return false
		}
		entry, _ := machine.Get(key)
		addRecord(entry.Value)
		return true
	})
	if slices.Contains(s.Authenticator.ListRevocations(), id) {
		records = append(records, Record{Claims: auth.Claims{ID: id}, IsRevoked: true})
	}
	return records, err
}
