package service

// Tail is a position in the log that advances with each page. One goroutine at a time may use it.
type Tail interface {
	// NextPage waits for the page that follows the previous one, and returns an empty page after about a second without events.
	// It fails with the error of the tail's context, or with problem.Lagging once the member has been partitioned from the leader for 5 s.
	// After an error, or a page with IsUntilReached, only Close may be called.
	NextPage() (Page, error)
	// Close ends the tail's read-ahead, and frees its memory. It is called once.
	Close()
}

// DeliverPages passes each page of tail to deliver, and closes tail. It returns the first error of either, or nil after a page with IsUntilReached.
func DeliverPages(tail Tail, deliver func(Page) error) error {
	defer tail.Close()
	for {
		page, err := tail.NextPage()
		if err != nil {
			return err
		}
		if err := deliver(page); err != nil || page.IsUntilReached {
			return err
		}
	}
}

// TransformPages returns the results of transform for the pages of source. Closing it closes source.
func TransformPages(source Tail, transform func(Page) (Page, error)) Tail {
	return transformedTail{Tail: source, transform: transform}
}

type transformedTail struct {
	Tail
	transform func(Page) (Page, error)
}

func (t transformedTail) NextPage() (Page, error) {
	page, err := t.Tail.NextPage()
	if err == nil {
		page, err = t.transform(page)
	}
	if err != nil {
		return Page{}, err
	}
	return page, nil
}
