package nativeapi

import (
	"context"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/auth"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/net/transport"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
	"github.com/quorlog/quorlog/internal/security/credentials"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

// timeoutRecorder reports the time that remained until the deadline of each call.
type timeoutRecorder struct {
	service.Reader
	timeouts chan time.Duration
}

func (r timeoutRecorder) Append(_ event.Append, deadline time.Time, callback service.AppendCallback) {
	r.timeouts <- time.Until(deadline)
	callback(event.Receipt{Count: 1}, nil)
}

func (r timeoutRecorder) Read(ctx context.Context, _ service.ReadRequest) (service.Page, error) {
	deadline, _ := ctx.Deadline()
	r.timeouts <- time.Until(deadline)
	return service.Page{}, nil
}

func TestTimeoutIncludesTheWaitForRevocations(t *testing.T) {
	const confirmationDelay = time.Second
	cluster := authoritytest.NewCluster(t, nil)
	admin, err := credentials.LoadClient(cluster.GetAdminSource())
	if err != nil {
		t.Fatal(err)
	}
	member, _ := cluster.IssueMember(service.RoleGateway, "gateway-1")
	for _, request := range []clientproto.Request{
		{Kind: clientproto.KindAppend, ID: 1, Append: servicetest.NewAppend(t, "a", nil)},
		{Kind: clientproto.KindRead, ID: 1, Read: service.ReadRequest{Limit: 1}},
	} {
		skipIfPaused := servicetest.WatchPauses(t)
		recorder, backend := timeoutRecorder{timeouts: make(chan time.Duration, 1)}, servicetest.NewLog().NewBackend()
		backend.Appender, backend.Reader = recorder, recorder
		authenticator := auth.NewAuthenticator(member.ListTokenKeys())
		authenticator.AddRevocations(nil)
		_, address := startServerAs(t, backend, &transport.Identity{Name: "gateway-1", Security: transport.Security{Member: member, Authenticator: authenticator}})
		conn := dialServerAs(t, address, &transport.Identity{Security: transport.Security{Client: admin}})
		conn.sendRequest(request)
		time.Sleep(confirmationDelay)
		authenticator.RenewLease(auth.Lease{StartTime: time.Now(), Duration: time.Hour})
		skipIfPaused()
		conn.expectReply(1, nil)
		if timeout, limit := <-recorder.timeouts, service.DefaultTimeout-confirmationDelay/2; timeout <= 0 || timeout > limit {
			skipIfPaused()
			t.Errorf("the backend's timeout for request kind %d is %s, expected a positive one of at most %s", request.Kind, timeout, limit)
		}
	}
}
