package cli

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// alternativesAnnotation lists the flags of which at most one may be set.
const alternativesAnnotation = "quorlog_alternatives"

// markAlternatives makes flags mutually exclusive. One of them on the command line overrides
// the environment variables of all of them.
func markAlternatives(command *cobra.Command, names ...string) {
	command.MarkFlagsMutuallyExclusive(names...)
	for _, name := range names {
		command.Flags().Lookup(name).Annotations[alternativesAnnotation] = names
	}
}

// readVariableAnnotation marks a flag whose environment variable starts with QUORLOG_READ_.
const readVariableAnnotation = "quorlog_read_variable"

func markReadVariables(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		cobra.CheckErr(flags.SetAnnotation(name, readVariableAnnotation, nil))
	}
}

// applyEnvironment sets each flag that the command line omits from its non-empty variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var omittedNames []string
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Changed && !slices.ContainsFunc(flag.Annotations[alternativesAnnotation], flags.Changed) {
			omittedNames = append(omittedNames, flag.Name)
		}
	})
	for _, name := range omittedNames {
		prefix := "QUORLOG_"
		if _, isReadVariable := flags.Lookup(name).Annotations[readVariableAnnotation]; isReadVariable {
			prefix += "READ_"
		}
		variable := prefix + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		if value := os.Getenv(variable); value != "" {
			if err := flags.Set(name, value); err != nil {
				return fmt.Errorf("%s: %w", variable, explainFlagError(err))
			}
		}
	}
	return nil
}

// byteSize is a flag value such as 64MiB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	return s.parseSize(text, humanize.MiByte, "1MiB, such as 512MiB or 20GB")
}

func (s *byteSize) parseSize(text string, minBytes uint64, hint string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount < minBytes || byteCount > math.MaxInt64 {
		return errors.New("use a size of at least " + hint)
	}
	*s = byteSize(byteCount)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return strings.ReplaceAll(humanize.IBytes(uint64(*s)), " ", "")
}

func (*byteSize) Type() string { return "size" }

// windowSize is a byteSize with a lower minimum.
type windowSize struct{ *byteSize }

func (s windowSize) Set(text string) error {
	return s.parseSize(text, 16*humanize.KiByte, "16KiB, such as 128KiB")
}

// choice is a flag value from a fixed set.
type choice struct {
	value   string
	options []string
}

func (c *choice) Set(text string) error {
	if !slices.Contains(c.options, text) {
		return fmt.Errorf("use %s", strings.Join(c.options, " or "))
	}
	c.value = text
	return nil
}

func (c *choice) String() string { return c.value }

func (c *choice) Type() string { return strings.Join(c.options, "|") }

// registerChoiceCompletions lets shells complete the choice flags of command and its subcommands.
func registerChoiceCompletions(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if value, isChoice := flag.Value.(*choice); isChoice {
			cobra.CheckErr(command.RegisterFlagCompletionFunc(flag.Name, cobra.FixedCompletions(value.options, cobra.ShellCompDirectiveNoFileComp)))
		}
	})
	for _, subcommand := range command.Commands() {
		registerChoiceCompletions(subcommand)
	}
}

// timeFormats describes what parseStartTime accepts.
const timeFormats = "an RFC 3339 time such as 2027-01-31T08:00:00Z, a date in UTC such as 2027-01-31, or an age such as 168h"

// parseStartTime parses an RFC 3339 position in the log. It never returns the zero time, which
// stands for an absent position and would start a tail at the end of the log.
func parseStartTime(text string) (time.Time, error) {
	// A number without a unit is no age, although ParseDuration accepts "0".
	if age, err := time.ParseDuration(text); err == nil && age > 0 {
		return time.Now().Add(-age), nil
	}
	layout := time.RFC3339
	if len(text) == len(time.DateOnly) {
		layout = time.DateOnly
	}
	parsed, err := time.Parse(layout, text)
	if parsed.IsZero() {
		parsed = time.Unix(0, 0)
	}
	return parsed, err
}
