// Command tiny_appends SERVERS COUNT stores COUNT empty events, each with its own increasing request ID.
package main

import (
	"context"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/quorlog/quorlog/client"
)

func main() {
	const producerCount = 4
	count, _ := strconv.Atoi(os.Args[2])
	var producers sync.WaitGroup
	for number := range producerCount {
		producers.Go(func() {
			cluster, err := client.New(client.Config{Servers: strings.Split(os.Args[1], ",")})
			if err != nil {
				log.Fatal(err)
			}
			producer, prefix := cluster.NewProducer(client.ProducerConfig{}), strconv.Itoa(number)+"/"
			for sequence := 0; sequence < count/producerCount && err == nil; sequence++ {
				err = producer.Append(context.Background(), prefix+strconv.Itoa(sequence), nil, client.Event{})
			}
			if err := producer.Close(context.Background()); err != nil {
				log.Fatal(err)
			}
		})
	}
	producers.Wait()
}
