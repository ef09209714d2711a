package feed

import (
	"context"
	"errors"
	"fmt"
	"testing"
)

func TestTimeoutKeepsTheCauseOfAnArchiveFailure(t *testing.T) {
	damage := errors.New("object 1 is damaged")
	err := keepArchiveFailure(fmt.Errorf("%w: %w", errArchiveFailed, damage), context.DeadlineExceeded)
	if !errors.Is(err, damage) || !errors.Is(err, errArchiveFailed) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the error is %q, expected the damage and the timeout", err)
	}
}
