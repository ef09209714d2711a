package chain

// FairQueue has one FIFO queue for each chain, and serves the chains round-robin, so that a
// backlog delays only its sender. The zero value is empty, and an emptied one holds no memory.
type FairQueue[Element any] struct {
	// byChainID has no empty value, and chainIDs holds its keys in the order of service.
	byChainID map[uint64][]Element
	chainIDs  []uint64
	count     int
}

// GetCount returns the number of queued elements.
func (q *FairQueue[Element]) GetCount() int { return q.count }

// Add queues element behind the others of chainID.
func (q *FairQueue[Element]) Add(chainID uint64, element Element) {
	if q.byChainID == nil {
		q.byChainID = map[uint64][]Element{}
	}
	queued := q.byChainID[chainID]
	if len(queued) == 0 {
		q.chainIDs = append(q.chainIDs, chainID)
	}
	q.byChainID[chainID] = append(queued, element)
	q.count++
}

// TakeTurn passes the next chain's elements to take, oldest first, until that returns false or none
// remains. Each passed element leaves the queue. take must not use the queue.
func (q *FairQueue[Element]) TakeTurn(take func(chainID uint64, element Element) (takesMore bool)) {
	if q.count == 0 {
		return
	}
	chainID := q.chainIDs[0]
	queued := q.byChainID[chainID]
	for takesMore := true; takesMore && len(queued) > 0; queued = queued[1:] {
		takesMore = take(chainID, queued[0])
		clear(queued[:1])
		q.count--
	}
	q.chainIDs = q.chainIDs[1:]
	switch {
	case q.count == 0:
		*q = FairQueue[Element]{}
	case len(queued) == 0:
		delete(q.byChainID, chainID)
	default:
		q.byChainID[chainID], q.chainIDs = queued, append(q.chainIDs, chainID)
	}
}

// TakeElements removes up to maxCount elements of the next chain. It returns nil if the queue is empty.
func (q *FairQueue[Element]) TakeElements(maxCount int) (taken []Element) {
	q.TakeTurn(func(_ uint64, element Element) bool {
		taken = append(taken, element)
		return len(taken) < maxCount
	})
	return taken
}
