package segment

import "github.com/quorlog/quorlog/internal/base/event"

func (c *catalog) FindOffset(offset event.Offset) (event.Index, error) {
	return c.findIndex(func(logPosition event.LogPosition) bool { return logPosition.EndOffset > offset })
}

func (c *catalog) FindTimestamp(timestamp event.Timestamp) (event.Index, error) {
	return c.findIndex(func(logPosition event.LogPosition) bool {
		return logPosition.Index > 0 && logPosition.Timestamp >= timestamp
	})
}

func (c *catalog) findIndex(isReached target) (event.Index, error) {
	batches, err := c.ReadAt(isReached, 0, 0)
	if err != nil {
		return 0, err
	}
	return batches[0].Index(), nil
}
