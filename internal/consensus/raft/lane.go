package raft

// IsBulk reports whether messages of this kind carry or answer batches. They need a connection of
// their own, so that heartbeats and votes do not queue behind them.
func (k MessageKind) IsBulk() bool {
	return k == KindAppend || k == KindAppendReply || k == KindAppendRejection || k == KindCopyReply || k.IsForwarding()
}
