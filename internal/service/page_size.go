package service

// CountBytes returns the total size of the page's batches.
func (p Page) CountBytes() (byteCount int) {
	for _, batch := range p.Batches {
		byteCount += len(batch)
	}
	return byteCount
}
