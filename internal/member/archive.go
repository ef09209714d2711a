package member

import (
	"fmt"

	"github.com/quorlog/quorlog/internal/archive"
	"github.com/quorlog/quorlog/internal/service"
)

func (c Config) validateArchive() error {
	if c.Role != service.RoleVoter && c.Archive != (archive.Options{}) {
		return fmt.Errorf("the archive flags do not apply to a %s, which reads archived events through the voters; remove them", c.Role)
	}
	return c.Archive.Validate()
}
