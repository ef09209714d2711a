package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
)

type appendOptions struct {
	connection               *connectionFlags
	requestID                string
	file, key, topic         string
	inputFormat              choice
	keyField, requestIDField lineField
	requestIDPrefix          string
	headers                  []string
	nullHeaders              []string
	producerTime             string
	expectedVersion          uint64
	isWhole, isJSON          bool
	isDataNull               bool
	allowsPartialAppends     bool
	allowsRepeats            bool
	// prepareImport sets the remaining fields at the start of an import. recordImporter describes them.
	wasLogEmpty  bool
	minOffset    client.Offset
	conditions   *conditionMapper
	checkVersion func(expectedVersion uint64) error
}

func newAppendCommand() *cobra.Command {
	options := appendOptions{inputFormat: choice{options: []string{formatRaw, formatJSONLines}}}
	command := &cobra.Command{
		Use:   "append [DATA]",
		Short: "Append an argument, a file or standard input",
		Long: `Append DATA as one event, or each non-blank line of --file or of standard input, in order.

Running it again with the same --request-id and input stores nothing twice, so that also
resumes a failed run. The first event has the request ID itself, the next ID#2, and so on.
With --request-id-field or --input-format jsonl, each line has its own request ID.`,
		Example: `  quorlog append --request-id order-17 '{"total": 5}'
  quorlog append --request-id scans-monday --file scans.jsonl
  quorlog append --request-id label-9 --file label.png --whole --header type=image/png
  quorlog append --topic parcel-scans --key-field parcel --request-id-field id --file scans.jsonl
  quorlog read --format jsonl | quorlog append --input-format jsonl --servers 10.0.0.1:7400`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 1 {
				return fmt.Errorf("append takes one DATA argument and got %d; quote the data, or pass lines on standard input", len(arguments))
			}
			return nil
		},
		RunE: options.run,
	}
	options.connection = addConnectionFlags(command)
	command.Flags().Var(&options.connection.clusterID, "cluster-id", "the only cluster to append to, which --move-cursor and an expected version above 0 need after a restore")
	flags := command.Flags()
	flags.StringVar(&options.requestID, "request-id", "", "`ID` that makes a repeated run store nothing twice (default a new UUID)")
	flags.StringVarP(&options.file, "file", "f", "", "read `FILE` instead of standard input")
	flags.BoolVar(&options.isWhole, "whole", false, "store the input's exact bytes as one event")
	flags.Var(&options.inputFormat, "input-format", "jsonl appends the events that read --format jsonl printed; raw stores each line as it is, even if it is part of a JSON document")
	flags.BoolVar(&options.allowsPartialAppends, "allow-partial-appends", false, "import exported lines without append_count, as earlier releases and the HTTP API print them")
	flags.BoolVar(&options.allowsRepeats, "allow-repeats", false, "import into a restored cluster also offsets that it has trimmed, and appends that moved a cursor")
	flags.Var(&options.requestIDField, "request-id-field", "take each request ID from this `FIELD` of the JSON line; /outer/inner names a nested one")
	flags.StringVar(&options.requestIDPrefix, "request-id-prefix", "", "`PREFIX` of each request ID that is taken from the input")
	flags.Var(&options.keyField, "key-field", "take each key from this `FIELD` of the JSON line")
	flags.StringVar(&options.topic, "topic", "", "`TOPIC` of every event")
	flags.StringVar(&options.key, "key", "", "`KEY` of every event")
	flags.StringArrayVar(&options.headers, "header", nil, "`NAME=VALUE` header of every event; repeatable")
	flags.StringArrayVar(&options.nullHeaders, "null-header", nil, "`NAME` of a header with a null value, after the other headers; repeatable")
	flags.BoolVar(&options.isDataNull, "null-data", false, "append one event with null data, which Kafka consumers see as a tombstone")
	flags.StringVar(&options.producerTime, "producer-time", "", "`TIME` that every event states as its own, in RFC 3339")
	flags.Uint64Var(&options.expectedVersion, "expected-version", 0, "store the event only if its key has `VERSION`, which is 0 for a new key; with --key, each further line expects the next")
	flags.String("fence", "", "store the events only while `NAME:EPOCH` is the latest epoch of that writer")
	flags.String("move-cursor", "", "store the one event only if the cursor is at FROM, and move it in the same commit, as `NAME:FROM:TO`")
	flags.BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	// --format is only an alias, so that QUORLOG_FORMAT, set for read, does not change what is stored.
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if name == "format" {
			return "input-format"
		}
		return pflag.NormalizedName(name)
	})
	markAlternatives(command, "request-id", "request-id-field")
	markAlternatives(command, "key", "key-field")
	return command
}

func (o *appendOptions) run(command *cobra.Command, arguments []string) error {
	hasRequestID, isWhole := command.Flags().Changed("request-id"), o.isWhole || o.isDataNull || len(arguments) > 0
	hasInputIDs := o.requestIDField.isSet() || o.inputFormat.value == formatJSONLines && !hasRequestID
	if err := o.checkFlags(command.Flags(), isWhole, hasInputIDs); err != nil {
		return err
	}
	if !hasRequestID && !hasInputIDs {
		o.requestID = o.connection.readRequestIDPrefix() + uuid.Must(uuid.NewV7()).String()
	}
	template, err := o.buildTemplate(command.Flags())
	if err != nil {
		return err
	}
	conditions, err := event.ParseConditions(getOptionalFlag(command.Flags(), "fence"), getOptionalFlag(command.Flags(), "move-cursor"))
	if err != nil {
		return err
	}
	input, err := o.openInput(command, arguments)
	if err != nil {
		return err
	}
	if closer, isCloser := input.(io.Closer); isCloser && input != command.InOrStdin() {
		defer closer.Close()
	}
	input = guardPipeInput(command.Context(), guardFileInput(input, isWhole), isWhole)
	cluster, err := o.connection.newClient(service.RoleGateway)
	if err != nil {
		return err
	}
	defer cluster.Close()

	if err := checkOffsetArgument(command, cluster, conditions.Cursor.To); err != nil {
		return err
	}
	if err := checkVersionArgument(command, cluster, o.requestID, o.expectedVersion); err != nil {
		return err
	}
	summary := appendSummary{RequestID: o.requestID}
	current := upload{producer: cluster.NewProducer(client.ProducerConfig{}), conditions: client.Conditions(conditions), summary: summary}
	if hasRequestID && len(arguments) == 0 {
		current.storedCount, err = countStoredEvents(command.Context(), cluster, o.requestID)
	}
	kafkaBatches := &kafkaBatchFinder{
		findRequest: func(requestID string) (client.Receipt, error) {
			return cluster.FindRequest(command.Context(), requestID)
		},
		readRecords: func(from client.Offset) ([]client.Record, error) {
			page, err := cluster.Read(command.Context(), client.ReadRequest{From: from, Consistency: client.ConsistencyLeader})
			return page.Records, err
		},
		countDuplicate: current.addReceipt,
	}
	if err == nil && o.inputFormat.value == formatJSONLines {
		err = o.prepareImport(command, cluster)
	}
	if err == nil {
		summary, err = current.run(command.Context(), func(send sendFunc) error { return o.sendInput(input, isWhole, template, kafkaBatches, send) })
	}
	if err == nil {
		err = o.conditions.reportOmissions()
	}
	return o.reportResult(command.OutOrStdout(), &summary, err)
}

// checkFlags refuses a flag that would have no effect.
func (o *appendOptions) checkFlags(flags *pflag.FlagSet, isWhole, hasInputIDs bool) error {
	isImport := o.inputFormat.value == formatJSONLines
	eventFlags := []string{"key", "key-field", "request-id-field", "header", "null-header", "producer-time", "expected-version"}
	switch index := slices.IndexFunc(eventFlags, flags.Changed); {
	case isImport && index >= 0:
		return fmt.Errorf("--input-format jsonl takes the events' fields from the input; remove --%s", eventFlags[index])
	case isImport && isWhole:
		return errors.New("--input-format jsonl reads the lines of --file or of standard input; remove DATA, --whole and --null-data")
	case flags.Changed("move-cursor") && !isWhole:
		return errors.New("--move-cursor applies to one append; pass DATA, --whole or --null-data")
	case o.allowsPartialAppends && !isImport:
		return errors.New("--allow-partial-appends applies to an export; pass --input-format jsonl")
	case o.allowsRepeats && !isImport:
		return errors.New("--allow-repeats applies to an export; pass --input-format jsonl")
	case o.requestIDPrefix != "" && !hasInputIDs:
		return errors.New("--request-id-prefix applies to request IDs in the input; pass --request-id-field, or --input-format jsonl without --request-id")
	case flags.Changed("request-id"):
		return event.ValidateRequestID("--request-id", o.requestID)
	}
	return nil
}

// sendInput converts input to appends.
func (o *appendOptions) sendInput(input io.Reader, isWhole bool, template event.Event, kafkaBatches *kafkaBatchFinder, send sendFunc) error {
	sendWithPrefix := func(lineNumber int, requestID string, events ...event.Event) error {
		return send(lineNumber, o.requestIDPrefix+requestID, events...)
	}
	sender := dataSender{template: template, keyField: o.keyField, requestIDField: o.requestIDField, send: sendWithPrefix}
	switch {
	case isWhole:
		return readWhole(input, sender.sendData)
	case o.inputFormat.value == formatRaw:
		return readLines(input, sender.sendData)
	case o.inputFormat.value == formatJSONLines:
		importer := recordImporter{topic: o.topic, keepsRequestIDs: o.requestID == "", allowsPartialAppends: o.allowsPartialAppends, send: sendWithPrefix}
		importer.minOffset, importer.conditions, importer.checkVersion = o.minOffset, o.conditions, o.checkVersion
		importer.kafkaIDs.wasLogEmpty = o.wasLogEmpty
		importer.kafkaIDs.findRequest = func(requestID string) (client.Receipt, error) {
			return kafkaBatches.findRequest(o.requestIDPrefix + requestID)
		}
		if o.requestIDPrefix == "" {
			importer.kafkaBatches = kafkaBatches
		}
		return importer.importRecords(input)
	}
	return readCheckedLines(input, sender.sendData)
}

func (o *appendOptions) buildTemplate(flags *pflag.FlagSet) (template event.Event, err error) {
	if template.Topic = o.topic; flags.Changed("topic") {
		if err := event.ValidateTopic(o.topic); err != nil {
			return template, err
		}
	}
	if flags.Changed("key") {
		template.Key = []byte(o.key)
	}
	for _, header := range o.headers {
		name, value, hasSeparator := strings.Cut(header, "=")
		if !hasSeparator || name == "" {
			return template, fmt.Errorf("--header is %q; use NAME=VALUE", header)
		}
		template.Headers = append(template.Headers, client.Header{Name: name, Value: []byte(value)})
	}
	for _, name := range o.nullHeaders {
		template.Headers = append(template.Headers, client.Header{Name: name, IsValueNull: true})
	}
	if o.producerTime != "" {
		parsed, err := time.Parse(time.RFC3339, o.producerTime)
		if template.ProducerTime = client.NewProducerTime(parsed.UnixMilli()); err != nil || template.ProducerTime.IsZero() {
			return template, fmt.Errorf("--producer-time is %q; use a time from 1970 on in RFC 3339, such as 2027-01-31T08:00:00.250Z", o.producerTime)
		}
	}
	if template.IsDataNull = o.isDataNull; flags.Changed("expected-version") {
		template.Version, err = event.ConvertExpectedVersion("--expected-version", o.expectedVersion)
	}
	return template, err
}

// getOptionalFlag returns nil for a flag that the user did not set.
func getOptionalFlag(flags *pflag.FlagSet, name string) *string {
	if !flags.Changed(name) {
		return nil
	}
	return new(flags.Lookup(name).Value.String())
}

func (o *appendOptions) openInput(command *cobra.Command, arguments []string) (io.Reader, error) {
	hasFile := command.Flags().Changed("file")
	switch {
	case o.isDataNull && (len(arguments) > 0 || hasFile):
		return nil, errors.New("--null-data takes neither DATA nor --file; remove them")
	case o.isDataNull:
		return strings.NewReader(""), nil
	case len(arguments) > 0 && hasFile:
		return nil, errors.New("both DATA and --file are set; use one of them")
	case len(arguments) > 0 && arguments[0] == "-":
		return nil, errors.New(`DATA is "-"; omit it to read standard input`)
	case len(arguments) > 0:
		if info, err := os.Stat(arguments[0]); err == nil && info.Mode().IsRegular() {
			printWarnings(command.ErrOrStderr(), fmt.Sprintf("appending the text %q; pass --file to append that file's content", arguments[0]))
		}
		return strings.NewReader(arguments[0]), nil
	case hasFile && o.file != "-":
		return os.Open(o.file)
	}
	return command.InOrStdin(), nil
}

// reportResult prints summary, and adds to a failure what is stored and how to continue.
func (o *appendOptions) reportResult(output io.Writer, summary *appendSummary, failure error) (err error) {
	if o.isJSON {
		err = printJSON(output, summary)
	} else if failure == nil {
		_, err = fmt.Fprintln(output, summary)
	}
	if failure == nil {
		return err
	}
	resume := "To resume without storing anything twice, append the whole input again"
	if o.requestID != "" {
		resume += " with --request-id " + quoteForShell(o.requestID)
	}
	switch {
	case errors.Is(failure, client.ErrVersionConflict) && o.conditions != nil:
		return fmt.Errorf("%w\n%s.\nWith a token that may read the topic, the next run omits that append and stores the others", failure, summary)
	case summary.Count > 0 && slices.ContainsFunc([]error{errAppendsOmitted, errDuplicatesUnknown, client.ErrVersionConflict, problem.HistoryMismatch},
		func(permanent error) bool { return errors.Is(failure, permanent) }):
		return fmt.Errorf("%w\n%s", failure, summary)
	case errors.Is(failure, client.ErrRequestIDConflict) && o.requestID == "":
		return fmt.Errorf("%w\n%s.\nA request ID is unique in the whole log; correct that line, or separate the IDs of different sources with --request-id-prefix.\n%s",
			failure, summary, resume)
	case errors.Is(failure, client.ErrRequestIDConflict):
		return fmt.Errorf("%w\n%s.\nAn earlier run used this --request-id with other data, topic, key or headers; "+
			"repeat that input, which resumes it. Only an input that is not a retry may have its own --request-id", failure, summary)
	case errors.Is(failure, client.ErrOutcomeUnknown):
		return fmt.Errorf("%w\n%s; the events in flight may be stored too.\n%s", failure, summary, resume)
	case summary.Count > 0:
		return fmt.Errorf("%w\n%s.\n%s", failure, summary, resume)
	}
	return fmt.Errorf("%w; this run stored nothing", failure)
}
