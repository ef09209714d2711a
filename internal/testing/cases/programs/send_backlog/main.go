// Command send_backlog sends 2,000 appends with the request IDs PREFIX/0 and up through a client.Producer with the default
// settings. Each run sends the same data. Its arguments are a server's address and PREFIX.
package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log"
	"math/rand/v2"
	"os"

	"github.com/quorlog/quorlog/client"
)

func main() {
	ctx := context.Background()
	cluster, err := client.New(client.Config{Servers: []string{os.Args[1]}})
	if err != nil {
		log.Fatal(err)
	}
	producer, random := cluster.NewProducer(client.ProducerConfig{}), rand.NewChaCha8(sha256.Sum256([]byte(os.Args[2])))
	for index := range 2000 {
		data := make([]byte, 450)
		_, _ = random.Read(data)
		if err := producer.Append(ctx, fmt.Sprint(os.Args[2], "/", index), func(client.Receipt, error) {}, client.Event{Data: data}); err != nil {
			log.Fatal(err)
		}
	}
	if err := producer.Close(ctx); err != nil {
		log.Fatal(err)
	}
}
