// Command delay_packets writes each packet of the TUN device on its standard input back after the delay in its argument.
package main

import (
	"bytes"
	"os"
	"syscall"
	"time"
)

type packet struct {
	dueTime time.Time
	data    []byte
}

func main() {
	delay, _ := time.ParseDuration(os.Args[1])
	packets := make(chan packet, 1<<16)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueTime))
			_, _ = syscall.Write(0, next.data) // A failed write is a lost packet.
		}
	}()
	buffer := make([]byte, 1<<16)
	for {
		if byteCount, err := syscall.Read(0, buffer); err == nil {
			packets <- packet{time.Now().Add(delay), bytes.Clone(buffer[:byteCount])}
		}
	}
}
