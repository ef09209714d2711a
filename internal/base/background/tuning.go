package background

import (
	"time"

	"github.com/dustin/go-humanize"
)

// Detecting slow commits.
const (
	// The sample counts of the two moving averages: 30 ms and 500 ms at 2,000 batches/s.
	recentSampleCount = 64
	// baselineSampleCount is large, so that a short slowdown barely moves the baseline.
	baselineSampleCount = 1024
	// slowCommitMargin keeps the noise of a very short baseline from counting as a slowdown.
	slowCommitMargin = 200 * time.Microsecond
	// outlierMargin bounds a sample above twice the baseline, so that one pause does not dominate.
	outlierMargin = 2 * time.Millisecond
	// verdictLifetime ends a verdict when the log becomes idle.
	verdictLifetime = 250 * time.Millisecond
	// ToleranceLow is that of all work but a catch-up.
	ToleranceLow Tolerance = 100
	// ToleranceHigh is that of a voter's catch-up, without which the cluster tolerates one failure less.
	ToleranceHigh Tolerance = 135
)

// The speed of background work.
const (
	// The speed sets the rate of every class. It exceeds normalSpeed only while clients' work waits.
	minSpeed, normalSpeed, maxSpeed = 1, 4, 32
	// The speed rises by increaseFactor after each increaseInterval in which commits are not slow.
	increaseInterval = 50 * time.Millisecond
	increaseFactor   = 1.1
	// decreaseInterval separates halvings. A verdict outlasts its cause, so more frequent ones would
	// reach minSpeed after each unrelated latency spike.
	decreaseInterval = 100 * time.Millisecond
	// idleTimeout after the last committed event, no commit is left to protect.
	idleTimeout = time.Second
	// settlingDelay is the time after work from which it no longer affects commit latency.
	settlingDelay = time.Second
)

// rateRanges give each class a minimum rate, so that none starves.
var rateRanges = [classCount]rateRange{
	// At normalSpeed, one pass over a terabyte takes 28 hours.
	ClassScrub:         {minRate: 2.5 * humanize.MByte},
	ClassIndexWrite:    {minRate: 7 * humanize.MByte},
	ClassArchiveUpload: {minRate: 16 * humanize.MiByte},
	ClassArchiveCheck:  {minRate: 16 * humanize.MiByte},
	ClassDeallocation:  {minRate: 25 * humanize.MiByte},
	ClassCheckpoint:    {minRate: 16 * humanize.MiByte, isForClients: true, isUnlimitedWhenIdle: true},
	ClassScan:          {minRate: 24 * humanize.MiByte, isForClients: true},
	ClassResendSearch:  {minRate: 48 * humanize.MiByte, isForClients: true, isFixed: true, isUnlimitedWhenIdle: true},
	ClassResendRead:    {minRate: 32 * humanize.MiByte, isForClients: true, isUnlimitedWhenIdle: true},
	ClassResendReply:   {minRate: 48 * humanize.MiByte, isForClients: true, isFixed: true, isUnlimitedWhenIdle: true},
	ClassKeyIndexMerge: {minRate: 512 * humanize.KiByte, isUnlimitedWhenIdle: true},
	ClassKeyIndexCopy:  {minRate: 8 * humanize.MiByte, isUnlimitedWhenIdle: true},
	ClassArchivedIndex: {minRate: 32 * humanize.MiByte, isUnlimitedWhenIdle: true},
	ClassKeyIndexScan:  {minRate: 32 * humanize.MiByte, isUnlimitedWhenIdle: true},
}

// Scheduling.
const (
	// burstDuration of a class's rate may be used at once. It makes up for timers that fire late.
	burstDuration = 2 * time.Millisecond
	// recheckInterval bounds one sleep, because the rate may change meanwhile.
	recheckInterval = 100 * time.Millisecond
)
