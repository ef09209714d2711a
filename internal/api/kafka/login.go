package kafkaapi

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
)

const plainMechanism = "PLAIN"

var loginErrors = errorTable{defaultError: kerr.SaslAuthenticationFailed}

// login is the SASL state of a connection.
type login struct {
	// authenticator is nil on a member without credentials, which accepts any password and none.
	authenticator   *auth.Authenticator
	deadline        time.Time
	closeConnection func()

	hasMechanism bool
	// expectsBareMessage means that the next frame is a SASL message without a header, as after version 0 of the handshake.
	expectsBareMessage bool
	grant              *auth.Grant
	// stopWatch, unless nil, stops closing the connection at the end of grant.
	stopWatch func() bool
	// failure ends the connection after the response that reports it.
	failure error
}

func (l *login) isComplete() bool { return l.authenticator == nil || l.grant != nil }

func (l *login) close() {
	if l.stopWatch != nil {
		l.stopWatch()
	}
}

// authenticate takes the message of RFC 4616: authorization identity, user name and password, separated by NUL.
func (l *login) authenticate(message string) (err error) {
	if !l.hasMechanism || l.stopWatch != nil {
		return kerr.IllegalSaslState
	}
	fields := strings.Split(message, "\x00")
	if len(fields) != 3 {
		return fmt.Errorf("the PLAIN message has %d fields, expected 3", len(fields))
	}
	if l.grant, err = l.authenticator.Authenticate(strings.TrimSpace(fields[2])); err == nil {
		l.stopWatch = context.AfterFunc(l.grant.Context(), l.closeConnection)
	}
	return err
}

func (c *connection) serveSASLHandshake(_ context.Context, received *request, body *kmsg.SASLHandshakeRequest) kmsg.Response {
	if c.login.hasMechanism = body.Mechanism == plainMechanism; !c.login.hasMechanism {
		c.login.failure = kerr.UnsupportedSaslMechanism
	}
	c.login.expectsBareMessage = body.Version == 0
	return &kmsg.SASLHandshakeResponse{ErrorCode: received.reportError(loginErrors, c.login.failure), SupportedMechanisms: []string{plainMechanism}}
}

func (c *connection) serveSASLAuthenticate(_ context.Context, received *request, body *kmsg.SASLAuthenticateRequest) kmsg.Response {
	c.login.failure = c.login.authenticate(string(body.SASLAuthBytes))
	return &kmsg.SASLAuthenticateResponse{ErrorCode: received.reportError(loginErrors, c.login.failure), ErrorMessage: getErrorMessage(c.login.failure)}
}
