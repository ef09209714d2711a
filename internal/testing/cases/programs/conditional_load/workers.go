package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/quorlog/quorlog/client"
)

const (
	cursorName   = "worker"
	orderedTopic = "ordered"
	fencedTopic  = "fenced"
	movedTopic   = "moved"
	queryTimeout = 3 * time.Second
)

var versionedTopics = []string{"payments", "accounts"}

// pickTimeout often ends a call while its append is in flight.
func pickTimeout() time.Duration {
	return pickOne(2*time.Millisecond, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second, 8*time.Second)
}

func waitForTurn(ctx context.Context, meanInterval time.Duration) bool {
	time.Sleep(rand.N(2 * meanInterval))
	return ctx.Err() == nil
}

// readNextEvents returns the next events of up to maxKeyCount keys, of which a few are far busier than the rest.
func readNextEvents(reader *client.Client, id string, maxKeyCount int) (events []client.Event) {
	isSelected := map[string]bool{}
	for range 1 + rand.IntN(maxKeyCount) {
		next := client.Event{Topic: pickOne(versionedTopics...), Key: fmt.Append(nil, "key-", rand.IntN(pickOne(2, 10, 100_000))), Data: []byte(id)}
		startTime, subject := time.Now(), formatSubject(next)
		last, err := callWithTimeout(queryTimeout, func(ctx context.Context) (client.Record, error) { return reader.ReadLast(ctx, next.Topic, next.Key) })
		if isSelected[subject] || err != nil && !errors.Is(err, client.ErrNotFound) {
			continue
		}
		addObservation(&record.versions, observation{subject: subject, value: last.Version, startTime: startTime})
		isSelected[subject], next.Version = true, last.Version
		for range pickOne(1, 1, 1, 2) {
			next.Version++
			events = append(events, next)
		}
	}
	return events
}

func appendWithClient(writer *client.Client, id string, conditions client.Conditions, events ...client.Event) {
	begun := beginAttempt("go", id, conditions, events...)
	begun.finishCall(callWithTimeout(pickTimeout(), func(ctx context.Context) (client.Receipt, error) {
		return writer.AppendIf(ctx, id, conditions, events...)
	}))
}

func appendOverHTTP(httpClient *http.Client, id string, event client.Event) {
	begun := beginAttempt("http", id, client.Conditions{}, event)
	var body struct {
		Offset                int64
		Code, Detail, Outcome string
	}
	statusCode, err := callWithTimeout(pickTimeout(), func(ctx context.Context) (int, error) {
		url := fmt.Sprintf("%s://%s:7401/v1/events?topic=%s&key=%s&expected_version=%d", map[bool]string{false: "http", true: "https"}[tlsConfig != nil], pickMemberIP("gv"), event.Topic, event.Key, event.Version-1)
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(id))
		if request.Header.Set("Idempotency-Key", id); tlsConfig != nil {
			request.Header.Set("Authorization", "Bearer "+credentials.Token)
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		return response.StatusCode, json.NewDecoder(response.Body).Decode(&body)
	})
	switch {
	case err == nil && statusCode < http.StatusMultipleChoices:
		begun.finishWithOutcome(outcomeStored, body.Offset, "")
	case err != nil || body.Outcome != "refused":
		begun.finishWithOutcome(outcomeUnknown, -1, fmt.Sprint(err, body.Detail))
	case body.Code == "version_conflict":
		begun.finishWithOutcome(outcomeConflict, -1, body.Detail)
	default:
		begun.finishWithOutcome(outcomeRefused, -1, body.Detail)
	}
}

// raceForVersions sends some appends through two members at once, and repeats some afterwards.
func raceForVersions(ctx context.Context) {
	reader, writers := newClient("gfv", credentials), []*client.Client{newClient("g", credentials), newClient("gv", credentials)}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	for waitForTurn(ctx, 5*time.Millisecond) {
		id := newID("version")
		events := readNextEvents(reader, id, pickOne(1, 3))
		for round := pickOne(1, 1, 2); round > 0 && len(events) > 0; round-- {
			var copies sync.WaitGroup
			for range pickOne(1, 1, 2) {
				if len(events) == 1 && rand.IntN(2) == 0 {
					copies.Go(func() { appendOverHTTP(httpClient, id, events[0]) })
				} else {
					copies.Go(func() { appendWithClient(pickOne(writers...), id, client.Conditions{}, events...) })
				}
			}
			copies.Wait()
		}
	}
}

func newKafkaClient() *kgo.Client {
	options := []kgo.Opt{kgo.SeedBrokers(pickMemberIP("g")+":7402", pickMemberIP("g")+":7402"), kgo.ClientID(newID("kafka")), kgo.ProducerLinger(0), kgo.MaxBufferedRecords(200)}
	if tlsConfig != nil {
		options = append(options, kgo.DialTLSConfig(tlsConfig), kgo.SASL(plain.Auth{User: "depot", Pass: credentials.Token}.AsMechanism()))
	}
	created, err := kgo.NewClient(options...)
	requireSuccess(err)
	return created
}

func (a *attempt) finishProduce(_ *kgo.Record, err error) {
	switch {
	case err == nil:
		a.finishWithOutcome(outcomeStored, -1, "")
	case errors.Is(err, kerr.InvalidRecord):
		a.finishWithOutcome(outcomeConflict, -1, err.Error())
	default:
		a.finishWithOutcome(outcomeUnknown, -1, err.Error())
	}
}

// raceOverKafka uses an idempotent producer with request IDs.
func raceOverKafka(ctx context.Context) {
	reader, producer := newClient("gfv", credentials), newKafkaClient()
	for waitForTurn(ctx, 5*time.Millisecond) {
		id := newID("kafka")
		events := readNextEvents(reader, id, 1)
		if len(events) != 1 {
			continue
		}
		produced := &kgo.Record{Topic: events[0].Topic, Key: events[0].Key, Value: []byte(id),
			Headers: []kgo.RecordHeader{{Key: "quorlog-expected-version", Value: fmt.Append(nil, events[0].Version-1)}, {Key: "quorlog-request-id", Value: []byte(id)}}}
		begun := beginAttempt("kafka", id, client.Conditions{}, events...)
		producer.Produce(context.Background(), produced, begun.finishProduce)
		_ = producer.Flush(ctx) // An unfinished attempt keeps its unknown outcome.
	}
}

// writeWithFence is one of several instances that keep replacing each other. An event's key is its fence.
func writeWithFence(ctx context.Context) {
	writer := newClient("g", credentials)
	for waitForTurn(ctx, 100*time.Millisecond) {
		startTime, name := time.Now(), pickOne("billing", "routing")
		fence, err := callWithTimeout(queryTimeout, func(ctx context.Context) (client.Fence, error) { return writer.StartWriter(ctx, name) })
		if err != nil {
			continue
		}
		endTime := time.Now()
		page, _ := callWithTimeout(queryTimeout, func(ctx context.Context) (client.Page, error) {
			return writer.Read(ctx, client.ReadRequest{Limit: 1, Consistency: client.ConsistencyLeader})
		})
		addObservation(&record.epochs, observation{subject: name, value: fence.Epoch, startTime: startTime, endTime: endTime, endOffset: page.EndOffset})
		producer, stream := writer.NewProducer(client.ProducerConfig{}), newID("stream")
		for count := rand.IntN(100); count > 0 && err == nil && waitForTurn(ctx, time.Millisecond); count-- {
			id, conditions := newID(stream), client.Conditions{Fence: fence}
			event := client.Event{Topic: fencedTopic, Data: []byte(id)}
			begun := beginAttempt("producer", id, conditions, event)
			if err = producer.AppendIf(ctx, id, conditions, begun.finishCall, event); err != nil {
				begun.finishCall(client.Receipt{}, err)
			}
		}
		_ = producer.Close(context.Background()) // The callbacks have recorded each error.
	}
}

// advanceCursor raises the cursor by 1, with an append or with a conditional save.
func advanceCursor(ctx context.Context) {
	writer := newClient("gv", credentials)
	for waitForTurn(ctx, 5*time.Millisecond) {
		startTime := time.Now()
		cursor, err := callWithTimeout(queryTimeout, func(ctx context.Context) (client.Cursor, error) { return writer.GetCursor(ctx, cursorName) })
		if err != nil {
			continue
		}
		addObservation(&record.cursorReads, observation{value: uint64(cursor.NextOffset), startTime: startTime})
		if id := newID("move"); rand.IntN(4) > 0 {
			appendWithClient(writer, id, client.Conditions{Cursor: client.CursorMove{Name: cursorName, From: cursor.NextOffset, To: cursor.NextOffset + 1}}, client.Event{Topic: movedTopic, Data: []byte(id)})
			continue
		}
		_, err = callWithTimeout(pickTimeout(), func(ctx context.Context) (client.Cursor, error) {
			return writer.AdvanceCursor(ctx, cursor, cursor.NextOffset+1)
		})
		if err == nil {
			addObservation(&record.saves, observation{value: uint64(cursor.NextOffset)})
		} else if !errors.Is(err, client.ErrRefused) {
			addObservation(&record.unknownSaves, observation{value: uint64(cursor.NextOffset)})
		}
	}
}

// raceTopicCreation creates versioned topics while appends with and without a version name them.
func raceTopicCreation(ctx context.Context) {
	admin, writer := newClient("gv", adminCredentials), newClient("g", credentials)
	for count := 0; count < 900 && waitForTurn(ctx, 30*time.Millisecond); count++ {
		topic := newID("created")
		var calls sync.WaitGroup
		calls.Go(func() {
			_, _ = callWithTimeout(queryTimeout, func(ctx context.Context) (client.Topic, error) { return admin.CreateVersionedTopic(ctx, topic, 0) }) // The check lists the topics.
		})
		time.Sleep(rand.N(pickOne(5*time.Millisecond, 20*time.Millisecond)))
		for index := range 6 {
			time.Sleep(100 * time.Microsecond)
			id := newID("first")
			calls.Go(func() {
				appendWithClient(writer, id, client.Conditions{}, client.Event{Topic: topic, Key: []byte(id), Version: uint64(index % 2), Data: []byte(id)})
			})
		}
		calls.Wait()
	}
}

// produceInOrder is unconditional load. Under a quota it has a backlog.
func produceInOrder(ctx context.Context) {
	for writer := newClient("g", credentials); waitForTurn(ctx, 10*time.Millisecond); {
		producer, stream := writer.NewProducer(client.ProducerConfig{}), newID("stream")
		var err error
		for count := 0; count < 2000 && err == nil && (count%20 > 0 || waitForTurn(ctx, 10*time.Millisecond)); count++ {
			id := newID(stream)
			event := client.Event{Topic: orderedTopic, Data: []byte(id)}
			begun := beginAttempt("producer", id, client.Conditions{}, event)
			if err = producer.Append(ctx, id, begun.finishCall, event); err != nil {
				begun.finishCall(client.Receipt{}, err)
			}
		}
		_ = producer.Close(context.Background()) // The callbacks have recorded each error.
	}
}

func produceOverKafka(ctx context.Context) {
	producer, stream := newKafkaClient(), newID("stream")
	for waitForTurn(ctx, time.Millisecond) {
		id := newID(stream)
		begun := beginAttempt("kafka-stream", id, client.Conditions{}, client.Event{Topic: orderedTopic})
		producer.Produce(ctx, &kgo.Record{Topic: orderedTopic, Value: []byte(id)}, begun.finishProduce)
	}
}
