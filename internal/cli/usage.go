package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// rejectArguments replaces cobra.NoArgs on a command without subcommands, where an argument is
// not an unknown command.
func rejectArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	return addHelpHint(command, fmt.Errorf("%s takes only flags and got the argument %q", command.Name(), arguments[0]))
}

func addHelpHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
}

// explainFlagError replaces the Go parser's error for a number or a duration with the expected form.
func explainFlagError(err error) error {
	invalid, isInvalidValue := errors.AsType[*pflag.InvalidValueError](err)
	if !isInvalidValue {
		return err
	}
	var remedy string
	switch {
	case invalid.GetFlag().Value.Type() == "duration":
		remedy = "use a duration in ms, s, m or h, such as 10s or 720h"
	case errors.Is(err, strconv.ErrRange):
		remedy = "the number is out of range"
	case isIntegerFlag(invalid.GetFlag()):
		remedy = "use a non-negative integer"
	default:
		return err
	}
	return fmt.Errorf("invalid argument %q for \"--%s\" flag: %s", invalid.GetValue(), invalid.GetFlag().Name, remedy)
}

// trimListFlags removes the spaces around the elements of comma-separated lists.
func trimListFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		// A repeatable flag such as --header is a stringArray, whose spaces are data.
		if !isList || flag.Value.Type() != "stringSlice" {
			return
		}
		elements := list.GetSlice()
		for index, element := range elements {
			elements[index] = strings.TrimSpace(element)
		}
		err = errors.Join(err, list.Replace(elements))
	})
	return err
}

// decimalValue is an integer flag in base 10. pflag alone reads the zero-padded offset 010 as 8.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return err
	}
	return v.Value.Set(strconv.FormatInt(number, 10))
}

// requireDecimalIntegers applies decimalValue to the flags of command and its subcommands.
func requireDecimalIntegers(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if isIntegerFlag(flag) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		requireDecimalIntegers(subcommand)
	}
}

func isIntegerFlag(flag *pflag.Flag) bool {
	return strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int")
}
