// Package httpapi serves the HTTP API of docs/api.md from a service.Backend.
package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

// Serve answers requests until ctx ends or listener fails. It then closes listener, ends tails
// and long polls, and waits for other requests within service.GetDrainLimits.
func Serve(ctx context.Context, listener net.Listener, backend service.Backend, metrics http.Handler, logger *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	reading, stopReading := context.WithCancel(context.Background())
	defer stopReading()
	address, isTCP := listener.Addr().(*net.TCPAddr)
	api := &handler{backend: backend, metrics: metrics, serving: ctx, reading: reading, isLoopback: isTCP && address.IP.IsLoopback(), logger: logger}
	connections := connectionTracker{counter: backend.HTTPConnections}
	server := &http.Server{
		Handler:                      api,
		DisableGeneralOptionsHandler: true,
		MaxHeaderBytes:               maxHeaderBytes,
		ReadTimeout:                  readTimeout,
		WriteTimeout:                 writeTimeout,
		IdleTimeout:                  idleTimeout,
		ConnState:                    connections.recordState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return addReadClient(context.WithValue(ctx, connKey{}, conn), backend)
		},
		ErrorLog: newErrorLog(logger),
	}
	var shutdown sync.WaitGroup
	shutdown.Go(func() {
		<-ctx.Done()
		limits := service.GetDrainLimits(ctx)
		defer time.AfterFunc(limits.GracePeriod, stopReading).Stop()
		drainCtx, cancelDrain := context.WithTimeout(context.Background(), limits.Timeout)
		defer cancelDrain()
		if server.Shutdown(drainCtx) != nil {
			_ = server.Close()
		}
	})
	fast := startFastListener(listener, api, &connections)
	err := server.Serve(fast)
	cancel()
	connections.closeUnused()
	shutdown.Wait()
	connections.open.Wait()
	fast.goroutines.Wait()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
