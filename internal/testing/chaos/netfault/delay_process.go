package netfault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// delayProcessName is the os.Args[0] of a delay line's process.
	delayProcessName = "quorlog-chaos-delay"
	// firstSocketDescriptor is that of the first element of exec.Cmd.ExtraFiles.
	firstSocketDescriptor = 3
)

// IsDelayProcess reports whether this process must call RunDelayProcess. Every program that
// uses a Delay has to check it first.
func IsDelayProcess() bool { return os.Args[0] == delayProcessName }

// RunDelayProcess delays the packets of the inherited sockets until standard input ends.
func RunDelayProcess() error {
	minimum, minimumErr := time.ParseDuration(os.Args[1])
	jitter, jitterErr := time.ParseDuration(os.Args[2])
	if err := errors.Join(minimumErr, jitterErr); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var workers errgroup.Group
	for i := range delayWorkerCount {
		worker := &delayWorker{socket: firstSocketDescriptor + i, latency: Latency{minimum, jitter}, slots: map[int64][][]byte{}}
		workers.Go(func() error { return worker.run(ctx) })
	}
	_, writeErr := fmt.Println() // startDelayProcess waits for this byte.
	_, readErr := io.Copy(io.Discard, os.Stdin)
	cancel()
	return errors.Join(writeErr, readErr, workers.Wait())
}

// startDelayProcess runs this program again. In the process of the load generator, every packet would
// wait behind the clients' goroutines, and each such wait would make more of them runnable.
func startDelayProcess(latency Latency, sockets []*os.File) (stop func() error, err error) {
	command := exec.Command("/proc/self/exe", latency.Minimum.String(), latency.Jitter.String())
	command.Args[0], command.ExtraFiles, command.Stderr = delayProcessName, sockets, os.Stderr
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", delayWorkerCount), "GOGC=400")
	// A separate process group keeps the terminal's SIGINT from discarding the held packets.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", delayProcessName, err)
	}
	stop = func() error { return errors.Join(input.Close(), command.Wait()) }
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("wait for %s: %w", delayProcessName, errors.Join(err, stop()))
	}
	return stop, nil
}
