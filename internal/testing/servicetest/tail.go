package servicetest

import (
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// TailFunc is a service.Tail whose NextPage calls the function, and that needs no closing.
type TailFunc func() (service.Page, error)

// NextPage implements service.Tail.
func (f TailFunc) NextPage() (service.Page, error) { return f() }

// Close implements service.Tail.
func (TailFunc) Close() {}

// NewPollingTail calls readPage with from, and then with the NextOffset of each page.
func NewPollingTail(from event.Offset, readPage func(from event.Offset) (service.Page, error)) service.Tail {
	return TailFunc(func() (service.Page, error) {
		page, err := readPage(from)
		from = page.NextOffset
		return page, err
	})
}

// NewFailingTail returns pages, and then err.
func NewFailingTail(err error, pages ...service.Page) service.Tail {
	return TailFunc(func() (page service.Page, _ error) {
		if len(pages) == 0 {
			return page, err
		}
		page, pages = pages[0], pages[1:]
		return page, nil
	})
}
