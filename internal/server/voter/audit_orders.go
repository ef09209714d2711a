package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/storage/vfs"
)

const (
	// ordersFileName is a checksummed file with a list of pendingOrder in JSON.
	ordersFileName = "audit-orders"
	// orderKeyPrefix and a slot form the key with the ID of that slot's last recorded order.
	orderKeyPrefix = logstate.VoterPrefix + "order/"
)

// pendingOrder is an operator's order that the audit trail may still lack.
type pendingOrder struct {
	ID   string          `json:"id"`
	Note event.AuditNote `json:"note"`
}

// orderRecorder audits the orders that a voter takes while nothing can commit. It stores each one before the voter
// acts on it, and commits it once the voter is in a cluster again. It is safe for concurrent use.
type orderRecorder struct {
	consensus *consensus
	host      *member.Host
	added     notify.Broadcast

	// mutex guards orders and the file. It precedes the consensus mutex.
	mutex  sync.Mutex
	orders []pendingOrder
}

// openOrderRecorder only logs a damaged file, because the log does not depend on it.
func openOrderRecorder(host *member.Host, c *consensus) *orderRecorder {
	r := &orderRecorder{consensus: c, host: host}
	payload, err := vfs.ReadChecksummedFile(vfs.OS, r.getPath())
	if err == nil {
		err = json.Unmarshal(payload, &r.orders)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		host.Config.Logger.Warn("cannot read the stored orders, so the audit trail may lack an attestation or a fork", "error", err)
	}
	return r
}

func (r *orderRecorder) getPath() string {
	return filepath.Join(r.host.Config.DataDirectory, ordersFileName)
}

// storeOrdersLocked keeps orders only in memory if the file cannot be written, because a full disk must not prevent a recovery.
func (r *orderRecorder) storeOrdersLocked(orders []pendingOrder) {
	var err error
	if r.orders = orders; len(orders) == 0 {
		err = vfs.RemoveIfExists(vfs.OS, r.getPath())
	} else {
		payload, _ := json.Marshal(orders) // It has only strings and booleans.
		err = vfs.WriteChecksummedFile(vfs.OS, r.getPath(), payload)
	}
	if err != nil {
		r.host.Config.Logger.Warn("cannot store the pending orders, so after a restart the audit trail may lack or repeat an attestation or a fork", "error", err)
	}
}

// executeOrder calls execute once note is stored, and withdraws note if that fails. A repetition of a pending order adds nothing.
func (r *orderRecorder) executeOrder(note *event.AuditNote, execute func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	note.Member = r.host.Config.Name
	previous := r.orders
	if slices.ContainsFunc(previous, func(order pendingOrder) bool { return order.Note == *note }) {
		return execute()
	}
	r.storeOrdersLocked(append(slices.Clip(previous), pendingOrder{ID: fmt.Sprintf("%016x", rand.Uint64()), Note: *note}))
	defer r.added.Notify()
	err := execute()
	if err != nil {
		r.storeOrdersLocked(previous)
	}
	return err
}

// run returns when ctx ends.
func (r *orderRecorder) run(ctx context.Context) {
	for {
		added := r.added.Subscribe()
		r.mutex.Lock()
		orders := r.orders
		r.mutex.Unlock()
		if len(orders) == 0 {
			if !notify.Wait(ctx, added) {
				return
			}
			continue
		}
		// Until then the leader could be that of the cluster which this voter leaves by a fork.
		if _, err := r.consensus.waitUntil(ctx, func(s *raft.Summary) bool { return s.Phase == raft.PhaseVerified && s.Leader != raft.NoVoter }); err != nil {
			return
		}
		if err := r.commitOrder(ctx, orders[0]); err != nil {
			r.host.Config.Logger.Debug("cannot add an order to the audit trail yet", "error", err)
			if !notify.Sleep(ctx, orderRetryDelay) {
				return
			}
		}
	}
}

// commitOrder records the oldest order once, also if an earlier attempt or process has committed it without learning that.
func (r *orderRecorder) commitOrder(ctx context.Context, order pendingOrder) error {
	key := fmt.Sprint(orderKeyPrefix, r.consensus.self)
	recorded, err := r.host.State.GetEntry(ctx, key)
	if errors.Is(err, problem.NotFound) || err == nil && string(recorded.Value) != order.ID {
		err = r.consensus.writeAuditedOrder(ctx, service.StateWrite{
			Key: key, Value: []byte(order.ID), Condition: event.StateCondition{Key: key, Version: recorded.Version}, Audit: &order.Note,
		})
	}
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.storeOrdersLocked(r.orders[1:])
	return nil
}

// writeAuditedOrder commits a write that exists only for its note. Below feature level 4 there is neither a trail nor its key prefix.
func (c *consensus) writeAuditedOrder(ctx context.Context, write service.StateWrite) error {
	if c.identity.FeatureLevel() < wire.FeatureLevel4 {
		return nil
	}
	_, err := c.mesh.host.State.WriteState(ctx, write)
	return err
}
