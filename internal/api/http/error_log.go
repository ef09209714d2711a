package httpapi

import (
	"log"
	"log/slog"
	"strings"
)

// errorLogWriter demotes failed TLS handshakes, which any peer or TCP health check can cause without limit.
type errorLogWriter struct{ logger *slog.Logger }

func newErrorLog(logger *slog.Logger) *log.Logger { return log.New(errorLogWriter{logger}, "", 0) }

func (w errorLogWriter) Write(line []byte) (int, error) {
	if message := strings.TrimSpace(string(line)); strings.HasPrefix(message, "http: TLS handshake error") {
		w.logger.Debug(message)
	} else {
		w.logger.Warn(message)
	}
	return len(line), nil
}
