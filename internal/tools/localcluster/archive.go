package localcluster

import (
	"os"
	"path/filepath"
)

// prepareArchive validates c.Archive, makes its paths absolute, and creates a directory archive.
func (c *Config) prepareArchive() (err error) {
	options := &c.Archive
	if err := options.Validate(); err != nil || !options.IsEnabled() {
		return err
	}
	if options.CredentialsFile != "" {
		options.CredentialsFile, err = filepath.Abs(options.CredentialsFile)
	} else if options.IsDirectory() {
		if options.Location, err = filepath.Abs(options.Location); err == nil {
			err = os.MkdirAll(options.Location, 0o700)
		}
	}
	return err
}

// ListVoterDirectories returns the voters' data directories in a cluster's directory.
func ListVoterDirectories(directory string, voterCount int) (directories []string) {
	for _, voter := range planMembers(Config{Directory: directory, VoterCount: voterCount}, nil) {
		directories = append(directories, voter.DataDirectory)
	}
	return directories
}
