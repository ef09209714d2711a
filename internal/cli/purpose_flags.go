package cli

import (
	"errors"

	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/internal/archive"
)

// purposeFlags state what a restored or forked cluster means for its parent.
type purposeFlags struct{ supersedes, isRehearsal bool }

func (f *purposeFlags) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.supersedes, "supersede", false, "replace the old cluster, which refuses appends if it returns with the same archive")
	flags.BoolVar(&f.isRehearsal, "rehearsal", false, "leave the old cluster alone, as in a drill")
}

// getPurpose returns "" without either flag.
func (f *purposeFlags) getPurpose() (archive.Purpose, error) {
	switch {
	case f.supersedes && f.isRehearsal:
		return "", errors.New("--supersede and --rehearsal exclude each other; pass one of them")
	case f.supersedes:
		return archive.PurposeSupersede, nil
	case f.isRehearsal:
		return archive.PurposeRehearsal, nil
	}
	return "", nil
}
