package main

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorlog/quorlog/client"
)

// Kafka consumers get requestIDHeader as originIDHeader.
const requestIDHeader, originIDHeader = "quorlog-request-id", "quorlog-origin-id"

var (
	hashSeed    = maphash.MakeSeed()
	topicCounts = map[string]int{"scans": 12, "routes": 4, "payments": 1, "rare": 3}
	outages     [][2]time.Duration
	// knownEnd is the highest end offset that any client has had acknowledged or has read.
	knownEnd atomic.Int64
	// acknowledgedEnd is the highest end offset of a receipt.
	acknowledgedEnd atomic.Int64
)

func dumpGoroutines() {
	file, _ := os.Create("load-goroutines.txt")
	_ = pprof.Lookup("goroutine").WriteTo(file, 1)
	file.Close()
}

func raiseTo(value *atomic.Int64, target int64) {
	for current := value.Load(); current < target && !value.CompareAndSwap(current, target); current = value.Load() {
	}
}

func pickKey(intN func(int) int) []byte {
	switch draw := intN(100); {
	case draw < 8:
		return nil
	case draw < 10:
		return []byte{}
	case draw < 30:
		return fmt.Appendf(nil, "hot-%d", intN(5))
	default:
		return fmt.Appendf(nil, "key-%d", intN(20000))
	}
}

// generateEvents derives the content from the request ID. Its first byte selects the shape:
// s is one event, m several, k one event that Kafka can send, and t one event whose topic is the ID's first part.
func generateEvents(id string, variant int) []client.Event {
	random := rand.New(rand.NewPCG(maphash.String(hashSeed, id), uint64(variant)))
	count := 1
	if id[0] == 'm' {
		count = 1 + random.IntN(6)
		if random.IntN(150) == 0 {
			count = 200 + random.IntN(2500)
		}
	}
	events := make([]client.Event, count)
	for index := range events {
		event := &events[index]
		size := random.IntN(250)
		if count < 10 && random.IntN(60) == 0 {
			size = 4000
		} else if count < 4 && random.IntN(6000) == 0 {
			size = 700_000
		}
		event.Data = fmt.Appendf(make([]byte, 0, size+64), "%s|%d|%d|", id, variant, index)
		for len(event.Data) < size {
			word := random.Uint64()
			event.Data = append(event.Data, byte(word), byte(word>>8), byte(word>>16), byte(word>>24), 'a', 'b', 'c', 'd')
		}
		event.Key = pickKey(random.IntN)
		event.Topic = []string{"scans", "scans", "routes", "payments", ""}[random.IntN(5)]
		if random.IntN(3000) == 0 {
			event.Topic = "rare"
		}
		if id[0] == 'k' && event.Topic == "" {
			event.Topic = "scans"
		}
		if id[0] == 't' {
			_, _ = fmt.Sscanf(id, "%s", &event.Topic)
		}
		if random.IntN(4) == 0 {
			event.Headers = []client.Header{{Name: "status", Value: fmt.Append(nil, random.IntN(8))}}
		}
	}
	return events
}

func hashEvent(event *client.Event) uint64 {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	hash.Write(event.Data)
	hash.WriteByte(0)
	if event.Key != nil {
		hash.WriteByte(1)
		hash.Write(event.Key)
	}
	for _, header := range event.Headers {
		if header.Name != requestIDHeader && header.Name != originIDHeader {
			hash.WriteString(header.Name)
			hash.Write(header.Value)
		}
	}
	return hash.Sum64()
}

// entry is what the first reader of an offset saw.
type entry struct {
	id, topic, source, writer string
	key                       []byte
	status                    string
	hash                      uint64
	partitionHash             uint32
	timestamp, seenTime       int64 // In Unix nanoseconds.
	isSet, hasPartitionHash   bool
}

var logMutex sync.Mutex
var entries []entry

func observeRecords(source string, records []client.Record, hasPartition bool) {
	if len(records) == 0 {
		return
	}
	observed := make([]entry, len(records))
	for index := range records {
		record := &records[index]
		observed[index] = entry{id: record.RequestID, topic: record.Topic, source: source, writer: record.Writer, hash: hashEvent(&record.Event),
			timestamp: int64(record.Timestamp), isSet: true, partitionHash: record.GetPartitionHash(), hasPartitionHash: hasPartition}
	}
	raiseTo(&knownEnd, int64(records[len(records)-1].Offset)+1)
	logMutex.Lock()
	defer logMutex.Unlock()
	for index, seen := range observed {
		record := &records[index]
		for len(entries) <= int(record.Offset) {
			entries = append(entries, entry{})
		}
		first := &entries[record.Offset]
		if !first.isSet {
			if record.Key != nil {
				seen.key = append([]byte{}, record.Key...)
			}
			for _, header := range record.Headers {
				if header.Name == "status" {
					seen.status = string(header.Value)
				}
			}
			seen.id, seen.seenTime = string([]byte(seen.id)), time.Now().UnixNano()
			*first = seen
		} else if first.id != seen.id || first.topic != seen.topic || first.hash != seen.hash || first.timestamp != seen.timestamp || first.writer != seen.writer {
			reportViolation("readers differ", "offset %d: %+v, then %+v", record.Offset, *first, seen)
		} else if hasPartition {
			first.partitionHash, first.hasPartitionHash = seen.partitionHash, true
		}
	}
}

func pickTimestamp() (time.Time, bool) {
	logMutex.Lock()
	defer logMutex.Unlock()
	if len(entries) == 0 {
		return time.Time{}, false
	}
	picked := entries[pickOffset(int64(len(entries)-1))]
	return time.Unix(0, picked.timestamp+pickOne[int64](0, 0, 1, -1, 1e6)), picked.isSet
}

func pickOffset(end int64) int64 {
	end = max(end, 0)
	return max(0, end-pickOne(0, 0, 1, rand.Int64N(50), rand.Int64N(3000), rand.Int64N(end+1), rand.Int64N(end+1)))
}

type attempt struct {
	id, after, source, outcome, code string // outcome is acknowledged, refused or unknown.
	variant, count                   int
	start, end                       time.Duration
	offset, endAtStart               int64 // offset is -1 if the receipt has none.
	isDuplicate, hasNoDuplicateFlag  bool
}

var recordMutex sync.Mutex
var attempts, receipts []*attempt

// sequences hold attempts whose new appends must be in the log in that order.
type sequence struct {
	kind     string
	attempts []*attempt
}

var sequences []sequence

func beginAttempt(source, id string, variant int, after string) *attempt {
	begun := &attempt{id: id, after: after, source: source, variant: variant, outcome: "unknown", offset: -1, endAtStart: knownEnd.Load(), start: getElapsed()}
	recordMutex.Lock()
	attempts = append(attempts, begun)
	recordMutex.Unlock()
	return begun
}

func (a *attempt) finish(outcome, code string) {
	a.outcome, a.code, a.end = outcome, code, getElapsed()
	addCount("append "+a.source[:2]+" "+outcome+" "+code, 1)
}

func (a *attempt) acknowledge(offset int64, count int, isDuplicate bool) {
	a.offset, a.count, a.isDuplicate = offset, count, isDuplicate
	raiseTo(&knownEnd, offset+int64(count))
	raiseTo(&acknowledgedEnd, offset+int64(count))
	a.finish("acknowledged", map[bool]string{true: "duplicate"}[isDuplicate])
	recordMutex.Lock()
	receipts = append(receipts, a)
	recordMutex.Unlock()
}

func pickReceipt() *attempt {
	recordMutex.Lock()
	defer recordMutex.Unlock()
	if len(receipts) == 0 {
		return nil
	}
	return receipts[pickOffset(int64(len(receipts)-1))]
}

func addSequence(kind string, list []*attempt) {
	recordMutex.Lock()
	sequences = append(sequences, sequence{kind, list})
	recordMutex.Unlock()
}

// scan is a page, or a whole tail, that claims to have all matching events from `from` up to `next`.
type scan struct {
	source                       string
	filter                       client.Filter
	from, next, end              int64 // end is -1 unless this is a leader read.
	since, until                 time.Time
	offsets                      []int64
	isUntilReached, repeatsSince bool
	knownAtStart                 int64
	start, finish                time.Duration
}

var scans []*scan

func addScan(added *scan) {
	added.finish = getElapsed()
	recordMutex.Lock()
	scans = append(scans, added)
	recordMutex.Unlock()
}
