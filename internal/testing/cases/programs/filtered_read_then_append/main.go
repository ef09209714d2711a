// Command filtered_read_then_append runs one Go client with default settings. Each input line is "read TOPIC" or "append REQUEST_ID",
// and each output line is "ok ..." or "error ...".
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/quorlog/quorlog/client"
)

func main() {
	cluster, err := client.New(client.Config{Servers: strings.Split(os.Args[1], ",")})
	if err != nil {
		panic(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		operation, argument, _ := strings.Cut(lines.Text(), " ")
		if result, err := runOperation(cluster, operation, argument); err != nil {
			fmt.Println("error", strings.ReplaceAll(err.Error(), "\n", " "))
		} else {
			fmt.Println("ok", result)
		}
	}
}

func runOperation(cluster *client.Client, operation, argument string) (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	if operation == "append" {
		receipt, err := cluster.Append(ctx, argument, client.Event{Data: []byte(argument)})
		return int(receipt.Offset), err
	}
	page, err := cluster.Read(ctx, client.ReadRequest{Limit: 1000, Filter: client.Filter{Topic: argument}})
	return len(page.Records), err
}
