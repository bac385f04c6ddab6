package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// SendFile queues a file for an accepted contact or a group. caption and replyToID may be empty. The message and the file
// are durable when SendFile returns. The message leaves once the file is uploaded, and only a reply to it waits for that.
func (c *Client) SendFile(conversationID string, file PreparedFile, caption, replyToID string) (Message, error) {
	return c.queueFile(conversationID, file, caption, replyToID, func() error { return nil })
}

// queueFile is SendFile, unless checkSource fails in the same transaction.
func (c *Client) queueFile(conversationID string, file PreparedFile, caption, replyToID string, checkSource func() error) (Message, error) {
	attachment, plaintexts, err := describeFile(file)
	if err != nil {
		return Message{}, err
	}
	return c.evaluateMessage(func() (*schema.Message, error) {
		if err := cmp.Or(checkSource(), c.transfers.Uploads.CheckQuota(plaintexts)); err != nil {
			return nil, err
		}
		defer c.transfers.Uploads.StartDueUpload()
		return c.sender.SendFile(conversationID, franking.Content{Kind: franking.KindText, Text: caption, Attachment: attachment},
			plaintexts, replyToID)
	})
}

// getAttachment returns a message that has a file.
func (c *Client) getAttachment(messageID string) (*schema.Message, *schema.File, error) {
	message, err := c.messages.GetMessage(messageID)
	if err != nil {
		return nil, nil, err
	}
	if file := c.files.FindFile(message.FileID); file != nil && (!message.IsDeleted() || message.Author != c.env.Profile.MemberKey) {
		return message, file, nil
	}
	return nil, nil, fmt.Errorf("the file of message %.40q %w", messageID, ErrNotFound)
}

// RequestFile starts the download of a message's file, ahead of the automatic ones. Previews, and photos and voice notes of up to
// 512 KiB, need no request without ProblemDownloadBudget. It returns ErrNotAllowed if the sender is blocked or not an accepted contact.
func (c *Client) RequestFile(messageID string) error {
	return c.env.DB.Run(func() error {
		message, _, err := c.getAttachment(messageID)
		if err == nil {
			err = c.files.RequestFile(c.conversations.Table.ByID[message.ConversationID], message)
		}
		if err == nil {
			c.messages.EmitMessage(EventAttachment, message)
		}
		return err
	})
}

// WaitFile requests the file of a message, blocks until it is downloaded, and returns it. Unless it already is, that needs Run.
func (c *Client) WaitFile(ctx context.Context, messageID string) ([]byte, error) {
	if err := c.RequestFile(messageID); err != nil {
		return nil, err
	}
	var state schema.RenditionState
	if err := c.env.Connection.WaitUnlessSuspended(ctx, func() bool {
		_, file, err := c.getAttachment(messageID)
		if err == nil {
			state = file.Renditions[schema.RenditionFile].State
		}
		return err != nil || state != schema.RenditionRequested
	}); err != nil {
		return nil, err
	}
	switch state {
	case schema.RenditionUnavailable:
		return nil, ErrFileUnavailable
	case schema.RenditionInvalid:
		return nil, ErrInvalidFile
	default:
		return c.ReadFile(messageID)
	}
}

// ReadFile returns the file of a message, or ErrNotFound until it is downloaded. It matches the digest in the franked message.
// After a deletion for everyone, it returns an incoming file until that can no longer be reported. Show it only for a report.
func (c *Client) ReadFile(messageID string) ([]byte, error) {
	return c.readRendition(messageID, schema.RenditionFile)
}

// ReadPreview is [Client.ReadFile] for the preview of a photo, which is a JPEG.
func (c *Client) ReadPreview(messageID string) ([]byte, error) {
	return c.readRendition(messageID, schema.RenditionPreview)
}

func (c *Client) readRendition(messageID string, index int) ([]byte, error) {
	return database.Evaluate(&c.env.DB, func() ([]byte, error) {
		_, file, err := c.getAttachment(messageID)
		if err != nil {
			return nil, err
		}
		if file.Renditions[index].State != schema.RenditionHeld {
			return nil, fmt.Errorf("a complete download for message %.40q %w", messageID, ErrNotFound)
		}
		return bytes.Clone(c.files.LoadRendition(file.ID, index)), nil
	})
}

// SetOpenConversation names the conversation that the member views, or none if conversationID is empty. Its previews are
// downloaded before all other files. That changes no traffic.
func (c *Client) SetOpenConversation(conversationID string) {
	_ = c.env.DB.Run(func() error { // A stopped client downloads nothing.
		c.transfers.Downloads.SetOpenConversation(schema.ParseID(conversationID))
		return nil
	})
}

// UploadReportCopy uploads the copy of a reported file now, and not in place of a cover upload. Call it only at the member's request:
// the entry sees an upload just after the report, and can name the reporter to whoever knows that time or the file's size.
func (c *Client) UploadReportCopy(reportID string) (Report, error) {
	return c.requestCopyUpload(reportID, false)
}

// CompleteReportCopy is [Client.UploadReportCopy], but it also downloads what the copy lacks, and uploads that at once. That works
// even if the message is deleted or has disappeared, or its sender is blocked. Only the moderator gets that download.
// Call it only at the member's request: the mailbox operator also sees that this file is read just after a report.
func (c *Client) CompleteReportCopy(reportID string) (Report, error) {
	return c.requestCopyUpload(reportID, true)
}

// WaitReportCopy blocks until the download that [Client.CompleteReportCopy] has started has ended, and then calls [Client.FlushUploads].
func (c *Client) WaitReportCopy(ctx context.Context, reportID string) error {
	if err := c.env.DB.WaitUntil(ctx, func() bool {
		report := c.reports.Table.FindReport(schema.ParseID(reportID))
		return c.env.Profile.IsSuspended || report == nil || c.presenter.presentCopyState(report) != CopyDownloading
	}); err != nil {
		return err
	}
	return c.FlushUploads(ctx)
}

func (c *Client) requestCopyUpload(reportID string, downloadsMissing bool) (Report, error) {
	return evaluateView(c, c.presenter.presentReport, func() (*schema.Report, error) {
		report, err := c.reports.Table.GetReport(reportID)
		if err != nil {
			return nil, err
		}
		defer c.transfers.Uploads.StartDueUpload()
		return report, c.transfers.Copies.RequestUpload(report, downloadsMissing)
	})
}

// FlushUploads blocks until the uploads that [Client.UploadReportCopy] or a loss by the servers has started are complete or refused.
// It needs Run, and returns at once during a suspension.
func (c *Client) FlushUploads(ctx context.Context) error {
	return c.env.DB.WaitUntil(ctx, func() bool { return c.env.Profile.IsSuspended || !c.transfers.Uploads.HasImmediateUpload() })
}
