package sequencing

// DiscardIndex starts to delete the index, which stays empty until ResumeIndexing. An empty index
// proves no request ID absent, so this voter orders no append meanwhile.
func (p *Pipeline) DiscardIndex() {
	if !p.indexer.isSuspended.Swap(true) {
		p.index.Discard()
		p.indexer.requestMaintenanceIfDue()
	}
}

// ResumeIndexing lets a discarded index be rebuilt from the log.
func (p *Pipeline) ResumeIndexing() { p.indexer.isSuspended.Store(false) }

// ReportDamagedRun starts a rebuild of the index; see dedup.Index.ReportDamagedRun.
func (p *Pipeline) ReportDamagedRun(contentID uint64, cause error) {
	p.index.ReportDamagedRun(contentID, cause)
	p.indexer.requestMaintenanceIfDue()
}
