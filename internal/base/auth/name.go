package auth

import (
	"fmt"
	"regexp"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName returns an error that names parameter unless name suits a member or a token.
func ValidateName(parameter, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %.100q; use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit", parameter, name)
	}
	return nil
}
