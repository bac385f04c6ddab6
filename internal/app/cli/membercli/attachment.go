package membercli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/client/photo"
)

const (
	// maxInputSize is that of the largest image that is read.
	maxInputSize = 64 << 20
	// saveTimeout covers the largest file on the data setting "low".
	saveTimeout = time.Hour
)

func addFileFlags(flags *pflag.FlagSet) {
	flags.String("file", "", "attach the file at `PATH`, with TEXT as its caption; a photo is scaled and loses its metadata")
	flags.Bool("detailed", false, "scale a photo less, for small print; it takes longer to download")
	flags.Bool("original", false, "send an image unchanged, with its metadata")
}

// readCaptionOrText returns the TEXT of "hush send", which only a file makes optional.
func readCaptionOrText(command *cobra.Command, arguments []string) (string, error) {
	if len(arguments) > 1 {
		return readTextArgument(command, arguments)
	}
	return "", nil
}

// validateSendArguments takes the arguments of "hush send".
func validateSendArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) == 1 && !command.Flags().Changed("file") {
		return errors.New("the argument TEXT is missing")
	}
	return nil
}

// readAttachedFiles returns nil without --file, and several parts of a scrolling screenshot.
func readAttachedFiles(command *cobra.Command) ([]client.PreparedFile, error) {
	path, _ := command.Flags().GetString("file")
	isOriginal, _ := command.Flags().GetBool("original")
	isDetailed, _ := command.Flags().GetBool("detailed")
	preparePhoto := photo.Prepare
	switch {
	case !command.Flags().Changed("file") && (isOriginal || isDetailed):
		return nil, errors.New("--original and --detailed need --file")
	case !command.Flags().Changed("file"):
		return nil, nil
	case isOriginal && isDetailed:
		return nil, errors.New("choose either --original or --detailed")
	case isDetailed:
		preparePhoto = photo.PrepareDetailed
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, maxInputSize+1))
	if err != nil {
		return nil, err
	}
	if !isOriginal && len(data) <= maxInputSize {
		switch prepared, err := preparePhoto(data); {
		case err == nil:
			return prepared, nil
		case errors.Is(err, client.ErrFileTooLarge):
			return nil, fmt.Errorf("%w\ncrop it, or add --original to send it with its metadata, which may include a location", err)
		case errors.Is(err, photo.ErrMovieLocation):
			return nil, fmt.Errorf("%w\nexport it without the location, or add --original to send it with that", err)
		case errors.Is(err, client.ErrInvalidArgument):
			return nil, fmt.Errorf("%w\nsave it as a PNG, or send it from 'hush ui'. --original keeps its metadata, which may include a location", err)
		case !errors.Is(err, photo.ErrNotPhoto):
			return nil, fmt.Errorf("%w\nsave it as a JPEG, or add --original to send it with its metadata, which may include a location", err)
		}
	}
	if len(data) > client.MaxFileSize {
		return nil, fmt.Errorf("%w: the limit is %d bytes, or %d for a photo", client.ErrFileTooLarge, client.MaxFileSize, maxInputSize)
	}
	return []client.PreparedFile{{Name: filepath.Base(path), Data: data}}, nil
}

// sendInput sends the text and the files of "hush send". It queues all parts before it waits for any.
func (i *invocation) sendInput(conversation client.Conversation) error {
	text, replyToID, files := i.caller.Input, i.getString("reply-to"), i.caller.Files
	if len(files) == 0 {
		return i.deliverMessage(i.SendReply(conversation.ID, text, replyToID))
	}
	if conversation.State == client.ConversationPending { // The acceptance may be waiting.
		if err := i.Sync(i.connectClient()); err != nil {
			return err
		}
	}
	var messageIDs []string
	var kind client.AttachmentKind
	for _, file := range files {
		message, err := i.SendFile(conversation.ID, file, text, replyToID)
		if err != nil && len(messageIDs) > 0 {
			return fmt.Errorf("%w\nonly the first %d of the image's %d parts are queued; 'hush run' sends them", err, len(messageIDs), len(files))
		} else if err != nil {
			return err
		}
		messageIDs, kind, text, replyToID = append(messageIDs, message.ID), message.Attachment.Kind, "", ""
	}
	if kind == client.AttachmentFile {
		i.command.PrintErrln("The file is sent unchanged. Its name and its metadata may show who made it, and where.")
	} else if len(messageIDs) > 1 {
		i.command.PrintErrf("The image is tall, and is queued as %d photos, so that it stays legible.\n", len(messageIDs))
	}
	return i.deliverParts(messageIDs)
}

// explainProblem returns "" unless the transfer of attachment, which may be nil, waits.
func (i *invocation) explainProblem(attachment *client.Attachment) string {
	switch {
	case attachment == nil || attachment.Problem == "":
		return ""
	case attachment.Problem == client.ProblemBackground:
		return "Data saver downloads files only in its first minutes online. Choose another data setting to continue."
	case attachment.Problem == client.ProblemUnavailable:
		return "The network is not taking files now. The upload continues by itself."
	case attachment.Problem == client.ProblemSlowLink:
		return "This connection is too slow for files. The upload continues on a faster one."
	case attachment.Problem == client.ProblemQuota:
		return "Your upload quota is spent. The upload continues at " + i.caller.Zone.FormatTime(attachment.RetryAt) + "."
	}
	return "The servers have no room for files. The next attempt is at " + i.caller.Zone.FormatTime(attachment.RetryAt) + "."
}

func newSaveAction() action {
	return action{
		use: "save ID PATH", short: "Download a message's file, and write it to PATH, which may be a directory",
		example: "message save \"$MESSAGE_ID\" notice.jpg",
		addFlags: func(flags *pflag.FlagSet) {
			timeout := flags.Lookup("timeout")
			timeout.DefValue = saveTimeout.String()
			_ = timeout.Value.Set(timeout.DefValue) // It is a duration.
		},
		checkPaths: (*invocation).checkSavePath,
		run:        saveAttachment,
	}
}

func saveAttachment(i *invocation) error {
	message, err := i.GetMessage(i.arguments[0])
	if err != nil {
		return err
	} else if message.Attachment == nil {
		return errors.New("the message has no file")
	}
	data, err := i.ReadFile(message.ID)
	if errors.Is(err, client.ErrNotFound) {
		data, err = i.downloadFile(message.ID)
	}
	if err != nil {
		return err
	}
	return i.saveOutput(outputFile{Kind: outputAttachment, Name: message.Attachment.Name, MessageID: message.ID}, data)
}

func (i *invocation) downloadFile(messageID string) ([]byte, error) {
	if err := i.RequestFile(messageID); err != nil {
		return nil, err
	}
	if message, _ := i.GetMessage(messageID); message.Attachment != nil && message.Attachment.Problem != "" {
		i.command.PrintErrln(i.explainProblem(message.Attachment))
	} else if message.Attachment != nil && message.Attachment.SecondsLeft > 0 {
		i.command.PrintErrf("Downloading. It takes up to about %v, and resumes if you interrupt it.\n",
			time.Duration(message.Attachment.SecondsLeft)*time.Second)
	}
	data, err := i.WaitFile(i.connectClient(), messageID)
	if message, _ := i.GetMessage(messageID); errors.Is(err, context.DeadlineExceeded) && message.Attachment != nil {
		i.command.PrintErrf("%d of %d bytes have arrived. Run the command again to continue.\n",
			message.Attachment.TransferredSize, message.Attachment.Size)
	}
	return data, err
}
