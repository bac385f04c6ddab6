package transfers

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

const (
	// sweepInterval is the time between two comparisons of the copies with the open reports.
	sweepInterval = time.Minute
	// previewRetention is how long after PinPreviewedFile a report can have the file of a message that has disappeared.
	previewRetention = 15 * time.Minute
)

// Copies keeps, for each open report of an attachment, the renditions that this profile has held. They outlast the message.
type Copies struct {
	*environment.Environment
	files    *files.Table
	messages *messages.Table
	reports  *reports.Table
	progress *progressEmitter

	nextSweepRound uint64
	// previewed is in memory only.
	previewed struct {
		messageID  schema.ID
		plaintexts schema.Plaintexts
		endRound   uint64
	}
}

func deriveCopyID(messageID schema.ID) schema.ID {
	return schema.DeriveID(append([]byte("report copy\x00"), messageID[:]...))
}

// FindCopy returns nil unless the message has an open report and an attachment.
func (c *Copies) FindCopy(messageID schema.ID) *schema.File {
	return c.files.Active[deriveCopyID(messageID)]
}

// PinPreviewedFile follows the preview of the report of a message, whose timer may end before the member submits that.
func (c *Copies) PinPreviewedFile(messageID string) {
	if message, err := c.messages.GetMessage(messageID); err == nil && message.TimerSeconds != 0 && !message.FileID.IsZero() {
		c.previewed.messageID, c.previewed.plaintexts = message.ID, c.files.LoadPlaintexts(message.FileID)
		c.previewed.endRound = c.Clock.GetOpenRound() + c.Network.CountRounds(previewRetention)
	}
}

// KeepCopy creates the copy of report if it needs one, and has an unfinished copy follow a repeated report.
func (c *Copies) KeepCopy(report *schema.Report) {
	if report.Preview.AttachmentKind == "" || report.ID != report.MessageID || !report.IsOpen() {
		return
	}
	file, seed := c.FindCopy(report.MessageID), report.Filing.Secret.DeriveAnswerSecret().DeriveCopySeed()
	switch {
	case file == nil:
		file = &schema.File{
			ID: deriveCopyID(report.MessageID), MessageID: report.MessageID, TimeMs: report.CreatedMs, IsReportCopy: true,
			Upload: &schema.Upload{Seed: seed},
		}
		for index, plaintext := range c.findPlaintexts(report.MessageID) {
			if plaintext != nil {
				c.files.HoldRendition(file, index, plaintext)
			}
		}
	case file.Upload.Seed != seed:
		file.Upload.Seed = seed
		file.Upload.Restart()
	default:
		return
	}
	c.files.SaveFile(file)
	c.progress.emitChange(file)
}

func (c *Copies) findPlaintexts(messageID schema.ID) (plaintexts schema.Plaintexts) {
	if message := c.messages.FindMessage(messageID); message != nil {
		return c.files.LoadPlaintexts(message.FileID)
	} else if c.previewed.messageID == messageID {
		return c.previewed.plaintexts
	}
	return plaintexts
}

// extendCopy follows the download of a rendition.
func (c *Copies) extendCopy(messageID schema.ID, index int, plaintext []byte) {
	if file := c.FindCopy(messageID); file != nil && file.Renditions[index].State != schema.RenditionHeld {
		c.files.HoldRendition(file, index, plaintext)
		file.Upload.Restart()
		c.files.SaveFile(file)
		c.progress.emitChange(file)
	}
}

// SweepCopies follows each fill of a round. It covers the reports that have closed, and those of another copy of the profile.
func (c *Copies) SweepCopies(round uint64) {
	if round < c.nextSweepRound {
		return
	}
	if c.nextSweepRound = round + c.Network.CountRounds(sweepInterval); round > c.previewed.endRound {
		c.previewed.messageID, c.previewed.plaintexts = schema.ID{}, schema.Plaintexts{}
	}
	isOpen := map[schema.ID]bool{}
	for _, report := range c.reports.Open {
		if report.Preview.AttachmentKind != "" {
			isOpen[report.MessageID] = true
			c.KeepCopy(report)
		}
	}
	for _, file := range c.files.Active {
		if file.IsReportCopy && !isOpen[file.MessageID] {
			c.files.EraseFile(file.ID)
		}
	}
}

// HasRendition reports whether the copy file has anything to upload.
func HasRendition(file *schema.File) bool {
	return slices.ContainsFunc(file.Renditions[:], func(state schema.Rendition) bool { return state.State == schema.RenditionHeld })
}

// RequestUpload is Client.UploadReportCopy.
func (c *Copies) RequestUpload(report *schema.Report) error {
	c.KeepCopy(report)
	switch file := c.FindCopy(report.MessageID); {
	case report.Preview.AttachmentKind == "":
		return fmt.Errorf("%w: the reported message has no file", schema.ErrNotAllowed)
	case file == nil || !report.IsOpen():
		return fmt.Errorf("%w: the report is closed", schema.ErrNotAllowed)
	case !HasRendition(file):
		return fmt.Errorf("%w: neither the reported file nor its preview has been downloaded", schema.ErrNotAllowed)
	case !file.Upload.IsComplete():
		file.Upload.IsImmediate = true
		c.files.SaveFile(file)
		c.progress.emitChange(file)
	}
	return nil
}

// findWaitingCopy returns the copy that replaces the next cover upload, or nil. Moderation fetches only that of a verified report.
func (c *Copies) findWaitingCopy() *schema.File {
	var waiting []*schema.Report
	for _, report := range c.reports.Open {
		if report.Preview.AttachmentKind == "" || report.Answer.Verdict != franking.VerdictVerified {
			continue
		}
		if file := c.FindCopy(report.MessageID); file != nil && HasRendition(file) && !file.Upload.IsComplete() && !file.Upload.IsImmediate {
			waiting = append(waiting, report)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	return c.FindCopy(slices.MinFunc(waiting, func(a, b *schema.Report) int {
		return cmp.Or(cmp.Compare(b.Filing.Category, a.Filing.Category), cmp.Compare(a.CreatedMs, b.CreatedMs))
	}).MessageID)
}
