package condition

import (
	"strings"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/logstate"
)

// Verdict is the result of CheckAppend. The zero value permits the append.
type Verdict struct {
	// WaitIndex, unless 0, is a batch that the replicated state must apply before the append is checked again.
	WaitIndex event.Index
	// NeedsLookup means that the append must be checked again with a new logstate.VersionLookup.
	NeedsLookup bool
	// Err refuses the append. It holds only if the leader confirms its leadership afterwards, because a deposed one lacks later changes.
	Err error
}

// IsPermitted reports whether the append may be the next in the log.
func (v Verdict) IsPermitted() bool { return v.WaitIndex == 0 && !v.NeedsLookup && v.Err == nil }

func refuseAppend(code problem.Code, format string, arguments ...any) Verdict {
	return Verdict{Err: problem.Errorf(code, format, arguments...)}
}

// acceptedAppend holds the changes of one append.
type acceptedAppend struct {
	// versions have the index of their event as their Offset. lastVersions has the last of each subject, from the second on.
	versions     []event.VersionChange
	lastVersions map[subject]uint64
	move         event.CursorMove
}

// CheckAppend takes a valid append whose request ID is not in the log, which ends at endOffset. lookup may be nil. It changes no later verdict.
func (c *Checker) CheckAppend(request *event.Append, endOffset event.Offset, lookup *logstate.VersionLookup) Verdict {
	clear(c.accepted.versions)
	c.accepted = acceptedAppend{versions: c.accepted.versions[:0]}
	conditions, err := request.Conditions.Decode()
	if err != nil {
		return Verdict{Err: err}
	}
	// A voter of an earlier release would store the append, and ignore its cursor move.
	if c.view.FeatureLevel < wire.FeatureLevel4 && request.IsConditional() {
		return refuseAppend(problem.InvalidRequest, "conditions need feature level 4; upgrade the members that `quorlog status` names")
	}
	if verdict := c.checkFence(conditions.Fence); !verdict.IsPermitted() {
		return verdict
	}
	if verdict := c.checkCursorMove(conditions.Cursor, request.Writer, endOffset); !verdict.IsPermitted() {
		return verdict
	}
	for index, current := range request.IterateEvents {
		if verdict := c.checkEvent(index, current, lookup); !verdict.IsPermitted() {
			return verdict
		}
	}
	if len(c.accepted.versions) > 0 && c.view.IsVersionMemoryFull() {
		return refuseAppend(problem.Overloaded, "the leader has %d bytes of versioned keys to write to its disk; retry later", c.view.VersionMemoryBytes)
	}
	return Verdict{}
}

// checkFence waits for a record that may start an epoch. If epochs took effect only at their commit, an append
// of the old epoch could follow that record in the log, and commit after the new writer has read the log's end.
func (c *Checker) checkFence(fence event.Fence) Verdict {
	if fence.Name == "" {
		return Verdict{}
	}
	key := logstate.WriterPrefix + fence.Name
	unapplied, isUnapplied := c.changes[subject{key: key}]
	switch epoch := c.view.GetEpoch(key); {
	case epoch > fence.Epoch:
		return Verdict{Err: problem.NewPermanent(problem.Fenced, "it has epoch %d of writer %q, and a later start or a restore has replaced that with epoch %d; stop this instance", fence.Epoch, fence.Name, epoch)}
	case isUnapplied:
		return Verdict{WaitIndex: unapplied.index}
	case epoch < fence.Epoch:
		return refuseAppend(problem.Fenced, "writer %q was deleted, or has never had epoch %d in this cluster; start the writer again", fence.Name, fence.Epoch)
	}
	return Verdict{}
}

func (c *Checker) checkCursorMove(move event.CursorMove, tokenName string, endOffset event.Offset) Verdict {
	if move.Name == "" {
		return Verdict{}
	}
	key := logstate.CursorPrefix + move.Name
	unapplied, isUnapplied := c.changes[subject{key: key}]
	current, exists := c.view.GetCursor(key)
	switch {
	case isUnapplied && (unapplied.isControlRecord || event.Offset(unapplied.value) != move.From):
		return Verdict{WaitIndex: unapplied.index}
	case !exists:
		return refuseAppend(problem.VersionConflict, "cursor %q does not exist, and an append moves only one that does; create it first", move.Name)
	case c.view.IsReserved(key):
		return Verdict{WaitIndex: c.baseIndex} // That batch is applied, so the append is checked again at the next poll.
	case current.Owner != "" && tokenName != "" && current.Owner != tokenName:
		return refuseAppend(problem.Forbidden, "cursor %q belongs to the token name %q, and this token is %q; use another cursor, or have an admin run `quorlog cursors set-owner`",
			move.Name, current.Owner, tokenName)
	case !isUnapplied && current.NextOffset != move.From:
		return refuseAppend(problem.VersionConflict, "cursor %q is at offset %d, expected %d; read it again", move.Name, current.NextOffset, move.From)
	case move.To > endOffset:
		return refuseAppend(problem.InvalidRequest, "the append moves cursor %q to offset %d, beyond the end of the log; use 0 to %d", move.Name, move.To, endOffset)
	}
	c.accepted.move = move
	return Verdict{}
}

func (c *Checker) checkEvent(index int, current *event.Event, lookup *logstate.VersionLookup) Verdict {
	if !c.view.IsVersioned(current.Topic) {
		if c.topicRecordCount > 0 {
			if creation, exists := c.changes[subject{key: logstate.TopicPrefix + current.Topic}]; exists {
				return Verdict{WaitIndex: creation.index}
			}
		}
		if current.Version != 0 {
			return refuseAppend(problem.InvalidRequest, "event %d has an expected version, and topic %q is not versioned; use one from `quorlog topics create NAME --versioned`", index, current.Topic)
		}
		return Verdict{}
	}
	if current.Version == 0 {
		return refuseAppend(problem.InvalidRequest, "topic %q is versioned, and event %d has no expected version; give it a key and that key's version, which is 0 for a new key", current.Topic, index)
	}
	// The change outlasts the payload.
	next := event.VersionChange{Topic: strings.Clone(current.Topic), Key: string(current.Key), Version: current.Version, Offset: event.Offset(index)}
	verdict := c.checkVersion(next, lookup)
	c.accepted.addVersion(next)
	return verdict
}

func (a *acceptedAppend) addVersion(next event.VersionChange) {
	a.versions = append(a.versions, next)
	if a.lastVersions != nil {
		a.lastVersions[subject{next.Topic, next.Key}] = next.Version
	}
}

// findVersion returns 0 unless the append has an event of current. Most appends have one event, and need no map.
func (a *acceptedAppend) findVersion(current subject) uint64 {
	if a.lastVersions == nil && len(a.versions) > 0 {
		first := a.versions[0]
		a.lastVersions = map[subject]uint64{{first.Topic, first.Key}: first.Version}
	}
	return a.lastVersions[current]
}

// checkVersion reports no conflict with an uncommitted event, which a new leader may drop. Both writers would then have lost.
func (c *Checker) checkVersion(next event.VersionChange, lookup *logstate.VersionLookup) Verdict {
	current, expected := subject{next.Topic, next.Key}, next.Version-1
	if previous := c.accepted.findVersion(current); previous != 0 && previous == expected {
		return Verdict{}
	} else if previous != 0 {
		return refuseAppend(problem.InvalidRequest, "event %d expects version %d of key %.100q, and an earlier event of the append makes that %d; give the events of one key consecutive versions",
			next.Offset, expected, next.Key, previous)
	}
	newest, isKnown := c.view.FindKeyVersion(next.Topic, next.Key, lookup)
	committed, unapplied := newest.Version, c.changes[current]
	switch version := max(committed, unapplied.value); {
	case !isKnown && unapplied.value == 0:
		return Verdict{NeedsLookup: true}
	case committed > expected:
		return Verdict{Err: problem.NewPermanent(problem.VersionConflict, "event %d expects version %d of key %.100q in topic %q, which has reached version %d; read its newest event, and decide again",
			next.Offset, expected, next.Key, next.Topic, committed)}
	case version > expected:
		return Verdict{WaitIndex: unapplied.index}
	case version < expected:
		return refuseAppend(problem.VersionConflict, "event %d expects version %d, which key %.100q in topic %q has not reached; read its newest event, and decide again",
			next.Offset, expected, next.Key, next.Topic)
	}
	return Verdict{}
}
