package chaos

import (
	"fmt"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

var isLeader = statusCondition{"leading", func(s service.Status) bool { return s.State == service.StateLeader }}

// expectCompleteIndex makes the voter the leader, because only the leader's index answers clients.
func expectCompleteIndex(voter selector) step {
	return composeSteps(transferLeadership(voter), expectOldDuplicates, expectLaterRequestIDs, expectStatus(isLeader, voter))
}

func transferLeadership(successor selector) step {
	return func(r *run) error {
		voter := r.cluster.GetMember(successor(r)[0])
		return r.useClient(client.DefaultTimeout, func(operator *client.Client) error {
			return r.pollUntil("a transfer to "+voter.Name, func() error {
				if isLeader.checkMember(r.ctx, voter) == nil {
					return nil
				}
				_, err := operator.TransferLeadership(r.ctx, r.cluster.GetMember(selectLeader(r)[0]).Address, voter.Name)
				return err
			})
		})
	}
}

// expectLaterRequestIDs looks up appends from all over the log that follows the filler log.
func expectLaterRequestIDs(r *run) error {
	const sampleCount = 200
	return r.useClient(progressTimeout, func(reader *client.Client) error {
		start := r.config.PrebuiltLog.logPosition.EndOffset
		first, err := reader.Read(r.ctx, client.ReadRequest{From: start, Limit: 1, Consistency: service.ConsistencyLeader})
		if err != nil {
			return err
		}
		for offset, end := start, first.EndOffset; offset < end; offset += (end-start)/sampleCount + 1 {
			page, err := reader.Read(r.ctx, client.ReadRequest{From: offset, Limit: 1, MinEndOffset: end})
			if err != nil {
				return fmt.Errorf("read offset %d: %w", offset, err)
			}
			receipt, err := reader.FindRequest(r.ctx, page.Records[0].RequestID)
			if err != nil {
				return fmt.Errorf("find the request ID of offset %d: %w", offset, err)
			}
			if offset < receipt.Offset || offset >= receipt.Offset+client.Offset(receipt.Count) {
				return fmt.Errorf("finding the request ID of offset %d gave %+v", offset, receipt)
			}
		}
		return nil
	})
}
