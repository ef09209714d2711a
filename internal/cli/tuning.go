package cli

import "time"

// Requests.
const (
	// defaultClientTimeout outlasts an election.
	defaultClientTimeout = 10 * time.Second
	// concurrentDeletionCount lets deletions share commits.
	concurrentDeletionCount = 32
	// keyHolderTokenLifetime allows for a member whose clock is ahead.
	keyHolderTokenLifetime = 10 * time.Minute
	// defaultForkTimeout outlasts the check that the parent of a fork has stopped updating its manifest.
	defaultForkTimeout = 90 * time.Second
	// formationPollInterval is how often `cluster create` asks the voters whether they have finished.
	formationPollInterval = 20 * time.Millisecond
	// voterStatusTimeout keeps a paused voter from delaying the report by all of --timeout.
	voterStatusTimeout = 2 * time.Second
)

// The input of `quorlog append`.
const (
	// fileQuietPeriod is how long a file without a final newline must stay unchanged, because a
	// writer may reopen it for each write.
	fileQuietPeriod = time.Second
	// fileWriterTimeout is how long an open writer may leave its last line incomplete. It is also the
	// quiet period of a file whose writers the kernel does not report.
	fileWriterTimeout = 5 * time.Second
	// filePollInterval is how often an input file is checked for further writes.
	filePollInterval = 20 * time.Millisecond
	// comparedBytes is how much of what was last read must be unchanged after the next read.
	comparedBytes = 256
	// writerBufferBytes divides the length of what a writer with the C library's buffer has flushed when it is killed.
	writerBufferBytes = 4096
	// signalDelay is how long after the writer of a pipe this process may get the same signal.
	signalDelay = 50 * time.Millisecond
	// interruptGracePeriod is how long in-flight appends may take to finish after a signal.
	interruptGracePeriod = time.Second
)

// The output of `quorlog tail`.
const (
	// logTimeTimeout is how long the log's time may take to pass a time that is past on this host.
	logTimeTimeout = 10 * time.Second
	// cursorSaveInterval limits the cursor's writes, each of which is a commit.
	cursorSaveInterval = time.Second
	// cursorRenewalTimeout is how long `cursors prune` waits for a running reader to save its cursor again.
	cursorRenewalTimeout = 3 * cursorSaveInterval
	// outputGracePeriod is how long after a signal a write to the output may take to finish.
	outputGracePeriod = 500 * time.Millisecond
	// atomicWriteBytes is PIPE_BUF: a pipe takes such a write as a whole or not at all.
	atomicWriteBytes = 4096
	// lineCompletionTimeout is how much longer any other write may take, because abandoning it cuts a line.
	lineCompletionTimeout = 5 * time.Second
	// maxQueuedBytes keeps a write within the capacity of an empty pipe, so that a signal leaves no
	// partial event in it.
	maxQueuedBytes = 32 << 10
	// recordOverheadBytes approximates what jsonl adds to an event.
	recordOverheadBytes = 128
	// writeGrowthDivisor bounds a write to this fraction of the events before it, so that the
	// cursor of a consumer that exits after a few events still advances.
	writeGrowthDivisor = 16

	// The bounds of the interval at which an outputQueue is polled. The kernel reports no event when
	// a queue becomes empty.
	minQueuePollInterval = 10 * time.Microsecond
	maxQueuePollInterval = 20 * time.Millisecond
)

// Logs and progress reports.
const (
	// maxQueuedLogBytes bounds the memory of the log while its destination blocks.
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout keeps a blocked destination from preventing the exit.
	logFlushTimeout = time.Second
	// restoreProgressInterval limits the output of a long restore.
	restoreProgressInterval = 5 * time.Second
)

// topicLookupTimeout bounds the delay that the check of --topic adds to a read without a quorum.
const topicLookupTimeout = time.Second
