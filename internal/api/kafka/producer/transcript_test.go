package kafkaproducer

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	kafkastate "github.com/quorlog/quorlog/internal/api/kafka/state"
	"github.com/quorlog/quorlog/internal/base/event"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the results in testdata")

var outcomeNames = []string{"stored", "conflict", "retriable", "final", "reused"}

var errorNames = map[error]string{
	ErrPredecessorFailed: "predecessor-failed", ErrPredecessorRejected: "predecessor-rejected",
	ErrOrderUnconfirmed: "order-unconfirmed", ErrSuccessWithheld: "success-withheld",
}

type sentBatch struct {
	Batch
	run         *Run
	appendCount int
	refusal     error
}

// transcriptDriver is one connection of a gateway. It takes these commands:
//
//	send NAME FIRST_SEQUENCE RECORD_COUNT [plain] [epoch1] [ids] [invalid] [unwrapped] [follows-reuse]
//	fail NAME OUTCOME              an append of the batch fails
//	answer NAME OUTCOME [refused]  its response is due; `refused` means that the leader refused an append
//	wait SECONDS
//	reconnect
type transcriptDriver struct {
	now       time.Time
	run       *Run
	runCount  uint64
	batches   map[string]sentBatch
	storedEnd kafkastate.Sequence
}

func (d *transcriptDriver) sendBatch(name string, firstSequence, recordCount int, options []string) string {
	header, notes := Header{FirstSequence: int32(firstSequence)}, []string{}
	if slices.Contains(options, "plain") {
		header.ProducerID = -1
	} else if slices.Contains(options, "epoch1") {
		header.Epoch = 1
	}
	if d.run == nil || !d.run.IsContinuedBy(header) {
		d.runCount++
		identity := NewIdentity(event.WholeLogTopic, 0, header, func() string { return fmt.Sprint("random", d.runCount) })
		d.run, notes = new(NewRun(identity, header, d.runCount, d.run)), append(notes, "new run")
	}
	run := d.run
	refusal := run.CheckAdmission()
	if query, isNeeded := run.GetEntryQuery(d.now, 0); isNeeded && refusal == nil {
		notes = append(notes, "reads entry")
		if slices.Contains(options, "unwrapped") {
			query.First += 1 << 31
		}
		refusal = run.ApplyEntry(kafkastate.Location{First: query.First, FollowsReuse: slices.Contains(options, "follows-reuse")})
	}
	appends := []event.Append{{EventCount: recordCount}}
	if slices.Contains(options, "ids") {
		appends = []event.Append{{RequestID: name, EventCount: 1}}
	}
	if refusal == nil {
		refusal = run.PlanBatch(appends).CheckOrder(d.storedEnd)
		run.RecordArrival(d.now)
	}
	sent := sentBatch{run.StartBatch(recordCount), run, len(appends), refusal}
	d.batches[name] = sent
	switch {
	case refusal != nil:
		run.RecordFailure(sent.Batch, classifyRefusal(refusal))
		notes = append(notes, errorNames[refusal])
	case slices.Contains(options, "invalid"):
		run.RecordFailure(sent.Batch, OutcomeFinal)
		notes = append(notes, "invalid")
	default:
		position, _ := run.TakePosition()
		text := fmt.Sprintf("appends %q after %q at %d with %d settled", appends[0].RequestID, appends[0].After, position.Sequence, position.SettledCount)
		notes = append(notes, strings.ReplaceAll(text, event.KafkaBatchIDPrefix, ""))
	}
	return strings.Join(notes, ", ")
}

func classifyRefusal(refusal error) Outcome {
	if errorNames[refusal] == "predecessor-rejected" {
		return OutcomeFinal
	}
	return OutcomeRetriable
}

func (d *transcriptDriver) answerBatch(sent sentBatch, outcome Outcome, isRefused bool) string {
	result, text := Result{Outcome: outcome, IsChainBroken: isRefused}, outcomeNames[outcome]
	if sent.refusal == nil && outcome != OutcomeFinal {
		sent.refusal = sent.run.CheckChain()
	}
	if sent.refusal != nil {
		result, text = Result{Outcome: classifyRefusal(sent.refusal)}, errorNames[sent.refusal]
	} else if outcome <= OutcomeConflict && !isRefused {
		result.SettledCount = sent.appendCount
	}
	answer := sent.run.AnswerBatch(sent.Batch, result)
	if answer.Refusal != nil {
		text = errorNames[answer.Refusal]
	}
	if answer.StoredEnd > 0 {
		d.storedEnd, text = answer.StoredEnd, fmt.Sprint(text, " up to ", answer.StoredEnd)
	}
	if sent.run.IsDisposable() {
		text += ", disposable"
	}
	return text
}

func (d *transcriptDriver) runCommand(t *testing.T, words []string) string {
	parseNumber := func(index int) int {
		number, err := strconv.Atoi(words[index])
		if err != nil {
			t.Fatal(err)
		}
		return number
	}
	switch words[0] {
	case "send":
		return d.sendBatch(words[1], parseNumber(2), parseNumber(3), words[4:])
	case "answer":
		return d.answerBatch(d.batches[words[1]], Outcome(slices.Index(outcomeNames, words[2])), slices.Contains(words, "refused"))
	case "fail":
		d.batches[words[1]].run.RecordFailure(d.batches[words[1]].Batch, Outcome(slices.Index(outcomeNames, words[2])))
	case "wait":
		d.now = d.now.Add(time.Duration(parseNumber(1)) * time.Second)
	case "reconnect":
		d.run = nil
	default:
		t.Fatalf("%q is no command", words[0])
	}
	return ""
}

// Each paragraph of a transcript starts with a comment, and has a new gateway. A line is `COMMAND` or `COMMAND => RESULT`.
func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("testdata has no transcript")
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var driver *transcriptDriver
		lines := strings.Split(string(content), "\n")
		for i, line := range lines {
			if line == "" || line[0] == '#' {
				driver = &transcriptDriver{now: time.Unix(0, 0), batches: map[string]sentBatch{}}
				continue
			}
			command, _, _ := strings.Cut(line, " => ")
			if lines[i] = strings.TrimSuffix(command+" => "+driver.runCommand(t, strings.Fields(command)), " => "); lines[i] != line && !*shouldUpdate {
				t.Errorf("%s:%d is\n%s\nexpected\n%s", path, i+1, lines[i], line)
			}
		}
		if *shouldUpdate {
			if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
}
