// Package follower runs the role that serves readers: it tails the committed log from other
// members, and keeps a size-limited cache of it and an index of its keys on disk.
package follower

import (
	"context"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/feed"
	"github.com/quorlog/quorlog/internal/keyindex"
	"github.com/quorlog/quorlog/internal/member"
	"github.com/quorlog/quorlog/internal/segment"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
	"github.com/quorlog/quorlog/internal/vfs"
)

// Run serves until ctx ends. It fails if the data directory is in use, or if the cache in it
// cannot be opened.
func Run(ctx context.Context, config member.Config) error {
	host, err := member.Open(config)
	if err != nil {
		return err
	}
	defer host.Close()
	if err := vfs.OS.MkdirAll(config.DataDirectory); err != nil {
		return fmt.Errorf("create --data-dir: %w", err)
	}
	lock, err := vfs.OS.Lock(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()

	store := &cacheStore{
		fileSystem: vfs.OS, directory: filepath.Join(config.DataDirectory, segment.CacheDirectoryName),
		maxBytes: config.CacheBytes, budget: writeBudget{bytesPerSecond: config.CacheBytesPerSecond}, logger: config.Logger,
	}
	log := host.NewFeed(store, event.Tip{})
	defer member.StartComponent(log.Run)()
	index := keyindex.New(keyindex.Config{
		Log: log, FS: host.NewFileSystem(), Directory: filepath.Join(config.DataDirectory, keyindex.DirectoryName),
		MaxBytes: config.KeyIndexBytes, Scheduler: host.Scheduler, Logger: config.Logger,
	})
	defer member.StartComponent(index.Run)()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return store.maintainCache(ctx, log, host.Identity) })
	group.Go(func() error {
		return host.Serve(ctx, member.Role{
			Reader:    log,
			KeyIndex:  index,
			GetStatus: func() service.Status { return getStatus(host, log, index) },
			Handlers:  transport.Handlers{transport.ChannelFeed: log.ServeFeed, transport.ChannelHistory: log.ServeHistory, transport.ChannelKeyIndex: index.ServeConn},
		})
	})
	return group.Wait()
}

func getStatus(host *member.Host, log *feed.Log, index *keyindex.Index) service.Status {
	status := host.GetBaseStatus()
	status.EndOffset = log.Tip().EndOffset
	if !log.IsReady() {
		status.State, status.IsReady = service.StateRecovering, false
	}
	if err := log.CheckProgress(); err != nil {
		status.IsReady, status.Warnings = false, append(status.Warnings, err.Error())
	}
	if err := log.CheckDivergence(); err != nil {
		status.Warnings = append(status.Warnings, err.Error())
	}
	indexStatus, warnings := index.GetStatus()
	status.KeyIndex, status.Warnings = indexStatus, append(status.Warnings, warnings...)
	return status
}
