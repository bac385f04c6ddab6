package membercli

// A command's file is written by the user's own process. In a running client, a path such as /dev/stdout, or one in
// another mount namespace, names another file.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/app/reportfile"
	"hushmarket.example/hush/internal/app/safetext"
)

type outputKind int

const (
	outputAttachment outputKind = iota + 1
	outputExport
	outputProof
	outputBackup
)

// outputFile describes a file that a command produces. It holds no path: the caller takes that from its own arguments.
type outputFile struct {
	Kind outputKind
	// Name and MessageID are those of an attachment.
	Name, MessageID string
	// Member is the fingerprint of a backup's owner.
	Member string
}

// contentWriter writes the content of an outputFile.
type contentWriter func(io.Writer) error

// saveOutput makes the user's own process write data, and confirm that. It must be the last step of a command.
func (i *invocation) saveOutput(file outputFile, data []byte) error {
	return i.streamOutput(file, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// streamOutput is saveOutput for content of any size.
func (i *invocation) streamOutput(file outputFile, write contentWriter) error {
	if call, isForwarded := i.ctx.Value(forwardedKey{}).(forwardedCall); isForwarded {
		return call.stream.sendFile(file, write)
	}
	return i.writeOutput(file, write)
}

// writeOutput runs in the user's own process, and needs no client.
func (i *invocation) writeOutput(file outputFile, write contentWriter) error {
	if file.Kind == outputBackup {
		isOwnBackup := func(existing io.Reader) bool { return client.IsBackupOf(file.Member, existing, i.caller.Input) }
		err := cli.StreamOutputFile(i.resolvePath(i.arguments[0]), write, "a backup of this profile under this passphrase", isOwnBackup)
		return i.confirmChange(err, "Backup written.")
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	data := content.Bytes()
	switch file.Kind {
	case outputAttachment:
		return i.writeAttachment(file, data)
	case outputExport:
		return i.writeEvidence(i.getString("export"), data, "an export of this message")
	case outputProof:
		return i.writeEvidence(i.getString("proof"), data, "an export or a proof of this message")
	}
	return fmt.Errorf("the running client sent a file of the unknown kind %d: restart it with this version of hush", file.Kind)
}

func (i *invocation) writeEvidence(path string, encoded []byte, description string) error {
	isSameReport := func(existing io.Reader) bool { return reportfile.HaveSameReport(existing, bytes.NewReader(encoded)) }
	err := cli.WriteOutputFile(i.resolvePath(path), encoded, description, isSameReport)
	return i.confirmChange(err, "Written. The file holds the message's text, unencrypted.")
}

func (i *invocation) writeAttachment(file outputFile, data []byte) error {
	path := i.resolvePath(i.arguments[1])
	paths := []string{path}
	if isDirectory(path) {
		path = filepath.Join(path, file.Name) // Every photo has the same name.
		extension := filepath.Ext(path)
		paths = []string{path, strings.TrimSuffix(path, extension) + "-" + file.MessageID + extension}
	}
	var err error
	for _, path = range paths {
		if err = cli.SaveFile(path, data, "this message's file"); !errors.Is(err, cli.ErrOutputExists) {
			break
		}
	}
	if err != nil {
		return err
	}
	return i.printLine(map[string]any{"path": path, "size": len(data)}, "Saved %s, unencrypted.", safetext.Escape(path))
}

// checkSavePath refuses a bad path before the download.
func (i *invocation) checkSavePath() error {
	path := i.resolvePath(i.arguments[1])
	switch parent, _ := filepath.Split(path); {
	case i.arguments[1] == "-":
		return errors.New("a file is not written to standard output: give a file name or a directory")
	case !isDirectory(path) && !isDirectory(parent):
		return fmt.Errorf("%s is not a directory", parent)
	case isDirectory(path) && client.HasProfile(path): // Some names have a meaning there.
		return fmt.Errorf("%s holds a profile: choose another directory", path)
	}
	return nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
