// Package cli holds what all commands share: exit status, output in text, JSON or files, durations, and secret input.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"

	"hushmarket.example/hush/internal/app/safetext"
)

const (
	jsonFlag        = "json"
	waitNoticeDelay = 5 * time.Second
)

// Execute runs root under a context that an interrupt cancels, prints any error, and returns the exit status.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second interrupt ends the process.
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		if _, isUnknown := errors.AsType[*pflag.NotExistError](err); isUnknown {
			err = fmt.Errorf("%w\nif it is not meant as a flag, put it last, after --", err)
		}
		return addUsageHint(command, err)
	})
	requireValidArguments(root)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(root.ErrOrStderr(), "%s: %s\n", root.Name(), safetext.EscapeLines(err.Error(), "  "))
		return 1
	}
	return 0
}

func addUsageHint(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nusage: %s\nrun '%s --help' for an example", err, command.UseLine(), command.CommandPath())
}

// requireValidArguments makes an unknown subcommand an error, and adds the usage to argument errors.
func requireValidArguments(command *cobra.Command) {
	if !command.Runnable() && command.HasParent() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	if validate := command.Args; validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			return addUsageHint(command, errors.Join(validate(command, arguments), command.ValidateRequiredFlags()))
		}
	}
	for _, child := range command.Commands() {
		requireValidArguments(child)
	}
}

// ExplainWait prints the result of describeWait on output, unless that is empty or stop is
// called within waitNoticeDelay. Nothing is printed after stop returns.
func ExplainWait(output io.Writer, describeWait func() string) (stop func()) {
	printed := make(chan struct{})
	timer := time.AfterFunc(waitNoticeDelay, func() {
		defer close(printed)
		if description := describeWait(); description != "" {
			fmt.Fprintf(output, "Still trying: %s. Ctrl-C cancels. 'hush cluster up' starts a local network.\n", safetext.Escape(description))
		}
	})
	return func() {
		if !timer.Stop() {
			<-printed
		}
	}
}

// AddJSONFlag adds the --json flag that Print reads.
func AddJSONFlag(command *cobra.Command) {
	command.Flags().Bool(jsonFlag, false, "print one JSON value")
}

// Print writes value if the command was given --json, and otherwise calls writeText, whose
// tab-separated columns it aligns.
func Print(command *cobra.Command, value any, writeText func(io.Writer)) error {
	if isJSON, _ := command.Flags().GetBool(jsonFlag); !isJSON {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		writeText(table)
		return table.Flush()
	}
	if reflected := reflect.ValueOf(value); reflected.Kind() == reflect.Slice && reflected.IsNil() {
		value = []any{}
	}
	if zone, isSet := command.Context().Value(zoneKey{}).(Zone); isSet && value != nil {
		value = zone.convertTimes(reflect.ValueOf(value)).Interface()
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// PrintTable prints rows as JSON, or else as escaped cells under header, whose columns are separated by tabs.
func PrintTable[T any](command *cobra.Command, rows []T, header string, listCells func(T) []any) error {
	return Print(command, rows, func(output io.Writer) {
		if len(rows) == 0 {
			header = "None."
		}
		fmt.Fprintln(output, header)
		for _, row := range rows {
			var cells []string
			for _, cell := range listCells(row) {
				cells = append(cells, safetext.Escape(fmt.Sprint(cell)))
			}
			fmt.Fprintln(output, strings.Join(cells, "\t"))
		}
	})
}

// FormatTime returns t in the local time zone, to the minute, or "-" if t is zero.
func FormatTime(t time.Time) string {
	return Zone(nil).FormatTime(t)
}

// ReadPassphrase returns the named environment variable, or else prompts on the terminal, twice if isNew.
func ReadPassphrase(variable, prompt string, isNew bool) (string, error) {
	if passphrase := os.Getenv(variable); passphrase != "" {
		return passphrase, nil
	}
	terminal := os.Stdin
	if controlling, err := os.Open("/dev/tty"); err == nil { // Standard input may be a pipe of message text.
		defer controlling.Close()
		terminal = controlling
	}
	if !term.IsTerminal(int(terminal.Fd())) {
		return "", fmt.Errorf("there is no terminal to ask for the passphrase: set %s", variable)
	}
	passphrase, err := promptHidden(terminal, prompt+": ")
	if err != nil || !isNew {
		return passphrase, err
	}
	repeated, err := promptHidden(terminal, "Type it again: ")
	if err == nil && repeated != passphrase {
		err = errors.New("the two passphrases differ: run the command again")
	}
	return passphrase, err
}

// promptHidden reads a line in raw mode, in which Ctrl-C ends the read and the echo is restored.
func promptHidden(terminal *os.File, prompt string) (string, error) {
	previous, err := term.MakeRaw(int(terminal.Fd()))
	if err != nil {
		return "", err
	}
	line, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{terminal, os.Stderr}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		err = errors.New("no passphrase was entered")
	}
	return line, errors.Join(err, term.Restore(int(terminal.Fd()), previous))
}
