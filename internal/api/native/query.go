package nativeapi

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/read/readbudget"
)

// pageFormat covers the send queue's copies of small batches, in a buffer that append has grown.
var pageFormat = readbudget.Format{GetBufferBytes: func(page service.Page, _ int) (byteCount int) {
	for _, batch := range page.Batches {
		if transport.IsCopied(batch) {
			byteCount += 2 * len(batch)
		}
	}
	return byteCount
}}

// queryRunner runs the requests of one connection that block. Reads and tails run one at a
// time, so that a connection holds one page in memory.
type queryRunner struct {
	*connection
	ctx    context.Context
	cancel context.CancelFunc
	reads  errgroup.Group
	finds  errgroup.Group
	client *readbudget.Client
	// pages belongs to the goroutine of reads.
	pages *readbudget.Reader
}

func newQueryRunner(parent *connection) *queryRunner {
	client := &readbudget.Client{Budget: parent.server.backend.Resources.ClientMemory, Support: parent.server.backend.ReadSupport, Evict: parent.conn.Abort}
	runner := &queryRunner{connection: parent, client: client, pages: client.NewReader(parent.server.backend.Reader, pageFormat)}
	runner.ctx, runner.cancel = context.WithCancel(parent.conn.Context())
	runner.reads.SetLimit(1)
	runner.finds.SetLimit(maxConcurrentFinds)
	return runner
}

// startQuery blocks while the connection is at its limit for the kind of request.
func (r *queryRunner) startQuery(request clientproto.Request) {
	group, serve := &r.reads, r.serveRead
	switch request.Kind {
	case clientproto.KindTail:
		serve = r.serveTail
	case clientproto.KindElections:
		serve = r.serveElections
	case clientproto.KindTransfer:
		serve = r.serveTransfer
	case clientproto.KindAssignVoter:
		serve = r.serveAssignment
	case clientproto.KindTrim:
		serve = r.serveTrim
	case clientproto.KindAttest:
		serve = r.serveAttestation
	case clientproto.KindClusterCommand:
		serve = r.serveClusterCommand
	case clientproto.KindTicket, clientproto.KindGetCursor, clientproto.KindListCursors, clientproto.KindWriteCursor:
		group, serve = &r.finds, r.serveCursorRequest
	case clientproto.KindCreateTopic, clientproto.KindGetTopic, clientproto.KindListTopics:
		group, serve = &r.finds, r.serveTopicRequest
	case clientproto.KindListSettings, clientproto.KindSetSetting:
		group, serve = &r.finds, r.serveSettingRequest
	case clientproto.KindStartWriter, clientproto.KindDeleteWriter, clientproto.KindListWriters:
		group, serve = &r.finds, r.serveWriterRequest
	case clientproto.KindFind:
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

func (r *queryRunner) serveFind(request *clientproto.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	receipt, err := r.findPermittedRequest(ctx, request)
	if err == nil {
		r.sendReply(&clientproto.Reply{Kind: clientproto.KindReceipt, ID: request.ID, Receipt: receipt})
	}
	return err
}

func (r *queryRunner) serveElections(request *clientproto.Request) error {
	r.sendDocument(request.ID, r.server.backend.ListElections())
	return nil
}

func (r *queryRunner) serveAttestation(request *clientproto.Request) error {
	if err := r.conn.Grant().AuthorizeAttestation(); err != nil {
		return err
	}
	if err := r.server.backend.Attest(request.Attestation); err != nil {
		return problem.Convert(err, problem.InvalidRequest)
	}
	r.sendReply(&clientproto.Reply{Kind: clientproto.KindDone, ID: request.ID})
	return nil
}

func (r *queryRunner) serveClusterCommand(request *clientproto.Request) error {
	if err := r.conn.Grant().AuthorizeAttestation(); err != nil {
		return err
	}
	if err := r.server.backend.RunClusterCommand(r.ctx, *request.ClusterCommand); err != nil {
		return err
	}
	r.sendReply(&clientproto.Reply{Kind: clientproto.KindDone, ID: request.ID})
	return nil
}

func (r *queryRunner) serveTransfer(request *clientproto.Request) error {
	if err := r.conn.Grant().RequireLease(); err != nil {
		return err
	}
	leader, err := r.server.backend.TransferLeadership(r.ctx, request.Successor)
	if err == nil {
		r.sendDocument(request.ID, leader)
	}
	return err
}

func (r *queryRunner) serveAssignment(request *clientproto.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout)
	defer cancel()
	if err := r.conn.Grant().RequireLease(); err != nil {
		return err
	}
	progress, err := r.server.backend.AssignVoter(ctx, *request.Assignment)
	if err == nil {
		r.sendDocument(request.ID, progress)
	}
	return err
}

func (r *queryRunner) serveRead(request *clientproto.Request) error {
	ctx, cancel := context.WithTimeout(r.ctx, request.Timeout+request.Read.Wait)
	defer cancel()
	defer r.pages.Release()
	page, err := r.readPermittedPage(ctx, request.Read)
	if err != nil {
		return r.convertHistoryCheckError(request.Read, err)
	}
	page, _ = clientproto.SplitPageForVersion(page, r.conn.Version())
	return r.sendPage(request.ID, page)
}

func (r *queryRunner) serveTail(request *clientproto.Request) error {
	return r.pages.Tail(r.ctx, request.Read, func(remainder service.Page) error {
		for {
			var page service.Page
			page, remainder = clientproto.SplitPageForVersion(remainder, r.conn.Version())
			if err := r.sendPage(request.ID, page); err != nil || len(remainder.Batches) == 0 {
				return err
			}
		}
	})
}

func (r *queryRunner) sendPage(id clientproto.CorrelationID, page service.Page) error {
	remainingBytes := getUnreservedQueueBytes(page.CountBytes())
	if page.Selection != nil && !transport.IsCopied(page.Selection.Encoded) {
		remainingBytes = 0 // A tail reuses the memory of its selection.
	}
	removeForbiddenLogPositionAppend(page.Selection, r.conn.Grant())
	if page.Selection != nil && r.conn.Version() < wire.Version4 {
		page.Selection = page.Selection.OmitVersions()
	}
	if page.Selection != nil && r.conn.Version() == wire.Version3 && r.conn.Grant().HasTopicLimit() {
		addSubstituteAppend(page.Selection)
	}
	r.sendReply(&clientproto.Reply{Kind: clientproto.KindPage, ID: id, Page: page})
	for unsentBytes := page.CountBytes(); ; {
		stepBytes := min(unsentBytes, progressBytes)
		unsentBytes -= stepBytes
		if err := r.conn.WaitForQueue(r.ctx, max(unsentBytes, remainingBytes)); err != nil {
			return err
		}
		if r.pages.RecordProgress(stepBytes); unsentBytes == 0 {
			return nil
		}
	}
}
