package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
)

type elapsedKey struct{}

// deductFromTimeout returns request with a timeout that is shorter by elapsed.
func deductFromTimeout(request *http.Request, elapsed time.Duration) *http.Request {
	return request.WithContext(context.WithValue(request.Context(), elapsedKey{}, elapsed))
}

// getTimeout returns how long the backend may take for the request of ctx.
func getTimeout(ctx context.Context) time.Duration {
	elapsed, _ := ctx.Value(elapsedKey{}).(time.Duration)
	return service.DefaultTimeout - elapsed
}

func newBackendContext(request *http.Request) (context.Context, context.CancelFunc) {
	return context.WithTimeout(request.Context(), getTimeout(request.Context()))
}
