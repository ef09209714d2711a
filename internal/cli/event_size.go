package cli

import (
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/quorlog/quorlog/internal/base/event"
)

// eventSizeFlag is a byteSize without its minimum of 1MiB.
type eventSizeFlag struct{ byteSize }

func (s *eventSizeFlag) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > event.MaxEventBytes {
		return errors.New("use a size of at most 1MiB, such as 4KiB")
	}
	s.byteSize = byteSize(byteCount)
	return nil
}
