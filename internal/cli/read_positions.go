package cli

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/quorlog/quorlog/client"
)

// addAppendPositions completes a filtered page from a member of an earlier release by unfiltered reads,
// so that an import of the output recognizes a part of an append. If the token forbids those, the lines state that.
func (p *recordPrinter) addAppendPositions(ctx context.Context, cluster *client.Client, page client.Page) error {
	p.encoder.IsAppendPositionUnknown = page.LacksAppendPositions && p.isUnfilteredReadForbidden
	if p.format != formatJSONLines || !page.LacksAppendPositions || p.isUnfilteredReadForbidden {
		return nil
	}
	for records := page.Records[:min(uint64(len(page.Records)), p.remainingCount)]; len(records) > 0; {
		from := records[0].Offset
		nearCount := sort.Search(len(records), func(i int) bool { return records[i].Offset >= from+client.DefaultReadLimit })
		unfiltered, err := cluster.Read(ctx, client.ReadRequest{From: from, Limit: int(records[nearCount-1].Offset-from) + 1, Consistency: client.ConsistencyFollower})
		switch {
		case errors.Is(err, client.ErrForbidden):
			// A token that is limited to topics can still export them.
			p.isUnfilteredReadForbidden, p.encoder.IsAppendPositionUnknown = true, true
			return nil
		case err != nil:
			return err
		case len(unfiltered.Records) == 0:
			return fmt.Errorf("an unfiltered read lacks offset %d, which a filtered read has returned", from)
		}
		for ; len(records) > 0 && records[0].Offset < from+client.Offset(len(unfiltered.Records)); records = records[1:] {
			records[0].AppendPosition = unfiltered.Records[records[0].Offset-from].AppendPosition
		}
	}
	return nil
}
