package nativeapi

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/readfilter"
	"github.com/quorlog/quorlog/internal/service"
)

const maxConcurrentFinds = 64

// queryRunner runs the requests of one connection that block. Reads and tails run one at a
// time, so that a connection holds one page in memory.
type queryRunner struct {
	*connection
	ctx    context.Context
	cancel context.CancelFunc
	reads  errgroup.Group
	finds  errgroup.Group
}

func newQueryRunner(parent *connection) *queryRunner {
	runner := &queryRunner{connection: parent}
	runner.ctx, runner.cancel = context.WithCancel(parent.conn.Context())
	runner.reads.SetLimit(1)
	runner.finds.SetLimit(maxConcurrentFinds)
	return runner
}

// startQuery blocks while the connection is at its limit for the kind of request.
func (r *queryRunner) startQuery(request native.Request) {
	group, serve := &r.reads, r.serveRead
	switch request.Kind {
	case native.KindTail:
		serve = r.serveTail
	case native.KindElections:
		serve = r.serveElections
	case native.KindTransfer:
		serve = r.serveTransfer
	case native.KindTicket, native.KindGetCursor, native.KindListCursors, native.KindWriteCursor:
		group, serve = &r.finds, r.serveCursorRequest
	case native.KindFind:
		group, serve = &r.finds, r.serveFind
	}
	group.Go(func() error {
		if err := serve(&request); err != nil && r.ctx.Err() == nil {
			r.sendError(request.ID, err, problem.Lagging)
		}
		return nil
	})
}

func (r *queryRunner) stop() {
	r.cancel()
	_, _ = r.reads.Wait(), r.finds.Wait() // Queries send their errors to the client and return nil.
}

func (r *queryRunner) serveFind(request *native.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	receipt, err := r.server.backend.FindRequest(ctx, request.RequestID)
	if err == nil {
		r.sendReply(&native.Reply{Kind: native.KindReceipt, ID: request.ID, Receipt: receipt})
	}
	return err
}

func (r *queryRunner) serveElections(request *native.Request) error {
	r.sendDocument(request.ID, r.server.backend.ListElections())
	return nil
}

func (r *queryRunner) serveTransfer(request *native.Request) error {
	leader, err := r.server.backend.TransferLeadership(r.ctx, request.Successor)
	if err == nil {
		r.sendDocument(request.ID, leader)
	}
	return err
}

func (r *queryRunner) serveRead(request *native.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout+request.Read.Wait)
	defer cancel()
	page, err := readfilter.Read(ctx, r.server.backend.Reader, request.Read)
	if err != nil {
		return err
	}
	page, _ = native.SplitPage(page)
	return r.sendPage(request.ID, page)
}

func (r *queryRunner) serveTail(request *native.Request) error {
	return readfilter.Tail(r.ctx, r.server.backend.Reader, request.Read.From, request.Read.Filter, func(remainder service.Page) error {
		for {
			var page service.Page
			page, remainder = native.SplitPage(remainder)
			if err := r.sendPage(request.ID, page); err != nil || len(remainder.Batches) == 0 {
				return err
			}
		}
	})
}

func (r *queryRunner) sendPage(id native.CorrelationID, page service.Page) error {
	return r.sendLargeReply(r.ctx, &native.Reply{Kind: native.KindPage, ID: id, Page: page}, page.CountBytes())
}
