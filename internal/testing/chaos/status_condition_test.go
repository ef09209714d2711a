package chaos

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestWarmUpDoesNotCountAsNeedingAnOperator(t *testing.T) {
	status := service.Status{Warnings: []string{service.WarmUpWarning}}
	if needsOperator.isMet(status) {
		t.Errorf("needsOperator holds for the warnings %q", status.Warnings)
	}
	if status.Warnings = append(status.Warnings, "another warning"); !needsOperator.isMet(status) {
		t.Errorf("needsOperator does not hold for the warnings %q", status.Warnings)
	}
}
