package segment

import "github.com/quorlog/quorlog/internal/base/event"

func (c *catalog) FindOffset(offset event.Offset) (event.Index, error) {
	return c.findIndex(func(tip event.Tip) bool { return tip.EndOffset > offset })
}

func (c *catalog) FindTimestamp(timestamp event.Timestamp) (event.Index, error) {
	return c.findIndex(func(tip event.Tip) bool { return tip.Index > 0 && tip.Timestamp >= timestamp })
}

func (c *catalog) findIndex(isReached target) (event.Index, error) {
	batches, err := c.ReadAt(isReached, 0, 0)
	if err != nil {
		return 0, err
	}
	return batches[0].Index(), nil
}
