package main

import (
	"fmt"
	"log"
	"os"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// groupTrace logs what a group consumer does apart from fetching, which shows why it has not resumed.
type groupTrace struct{ logger *log.Logger }

func newGroupTrace(name string) groupTrace {
	file, err := os.Create("kafka-" + name + ".log")
	if err != nil {
		panic(err)
	}
	return groupTrace{log.New(file, "", log.Lmicroseconds)}
}

func (groupTrace) Level() kgo.LogLevel { return kgo.LogLevelInfo }

func (t groupTrace) Log(_ kgo.LogLevel, message string, values ...any) {
	t.logger.Printf("%s %.300s", message, fmt.Sprintln(values...))
}

func (t groupTrace) OnBrokerE2E(broker kgo.BrokerMetadata, key int16, timing kgo.BrokerE2E) {
	if key != kmsg.Fetch.Int16() || timing.Err() != nil {
		t.logger.Println(kmsg.NameForKey(key), broker.Host, timing.DurationE2E(), timing.Err())
	}
}
