package sim

import (
	"slices"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/write/block"
)

func (u *uplink) runStepIfDue() {
	if !u.forwarder.CanFormBlock() {
		return
	}
	now := u.getTime()
	if stepAt := u.lastStepAt.Add(u.forwarder.GetStepInterval()); now < stepAt && now >= u.lastStepAt && !u.forwarder.IsStepFull() {
		u.stepTimer.requestCall(stepAt)
		return
	}
	u.lastStepAt = now
	u.forwarder.FormBlocks(now)
}

// sendBlock takes the relay if voterName is empty.
func (u *uplink) sendBlock(voterName string, sent *block.Block) {
	if voterName == "" {
		u.sendToRelay(sent)
		return
	}
	target := u.getVoter(voterName)
	if c := u.cluster; !sent.IsIndirect && (c.interceptRequest == nil || c.statesInterceptedSendTimes) {
		sent.SendTime = target.getTime()
	}
	u.transmitRequests(len(sent.Entries), func() {
		u.sendToLeader(target, sent.IsIndirect, getBlockBytes(sent), func(server *voter, reply func(func(clock.Instant))) {
			server.serveBlock(sent, &replySender{func(received *block.Reply) {
				reply(func(now clock.Instant) { u.forwarder.ReceiveBlockReply(now, voterName, received) })
			}})
		})
	})
}

func getBlockBytes(sent *block.Block) (byteCount int) {
	for i := range sent.Entries {
		byteCount += sent.Entries[i].Append.Size()
	}
	return byteCount
}

// replySender is a block.Sender that transmits a copy of each reply.
type replySender struct{ transmit func(*block.Reply) }

func (s *replySender) QueueReply(reply *block.Reply) {
	copied := *reply
	copied.Runs = slices.Clone(reply.Runs)
	s.transmit(&copied)
}

func (*replySender) FlushReplies() {}
