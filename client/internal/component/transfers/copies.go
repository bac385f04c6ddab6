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
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// sweepInterval is the time between two comparisons of the copies with the open reports.
const sweepInterval = time.Minute

// Copies keeps, for each message with an attachment and an open report, the renditions that this profile has held. They outlast it.
type Copies struct {
	*environment.Environment
	files    *files.Table
	messages *messages.Table
	reports  *reports.Table
	progress *progressEmitter

	nextSweepRound uint64
	// previewed is in memory only, and ordered by endRound.
	previewed []*previewedFile
}

func deriveCopyID(messageID schema.ID) schema.ID {
	return schema.DeriveID(append([]byte("report copy\x00"), messageID[:]...))
}

// FindCopy returns nil unless the message has an open report and an attachment.
func (c *Copies) FindCopy(messageID schema.ID) *schema.File {
	return c.files.Active[deriveCopyID(messageID)]
}

// The results of rankReport, by how much the case of a report needs its copy.
const (
	rankResolved = iota
	rankUnanswered
	rankOpenCase
)

// rankReport takes an open report.
func rankReport(report *schema.Report) int {
	switch {
	case !report.HasVerdict():
		return rankUnanswered
	case report.Answer.Resolution == reportwire.ResolutionNone:
		return rankOpenCase
	}
	return rankResolved
}

func deriveCopySeed(report *schema.Report) rendition.Seed {
	return report.Filing.Secret.DeriveAnswerSecret().DeriveCopySeed()
}

// groupOpenReports returns the open reports of each message with an attachment.
func (c *Copies) groupOpenReports() map[schema.ID][]*schema.Report {
	byMessage := map[schema.ID][]*schema.Report{}
	for _, report := range c.reports.Open {
		if report.Preview.AttachmentKind != "" && report.IsOpen() {
			byMessage[report.MessageID] = append(byMessage[report.MessageID], report)
		}
	}
	return byMessage
}

// selectSeedReport returns the one of a message's open reports under whose seed file is uploaded. Moderation stores a seed only with
// a verdict that opens or joins a case, so a repeated report replaces such a report only once it has that verdict too.
func selectSeedReport(open []*schema.Report, file *schema.File) *schema.Report {
	buildKey := func(report *schema.Report) []int64 {
		var uploadedRank int64
		if file.Upload.IsComplete() && file.Upload.Seed == deriveCopySeed(report) {
			uploadedRank = 1
		}
		return []int64{int64(rankReport(report)), uploadedRank, int64(report.Filing.Category), report.CreatedMs}
	}
	return slices.MaxFunc(open, func(a, b *schema.Report) int { return slices.Compare(buildKey(a), buildKey(b)) })
}

// KeepCopy creates or updates the copy for the message of report. It returns nil if that needs none.
func (c *Copies) KeepCopy(report *schema.Report) *schema.File {
	if open := c.groupOpenReports()[report.MessageID]; len(open) > 0 {
		return c.updateCopy(open)
	}
	return nil
}

// updateCopy takes the open reports of one message.
func (c *Copies) updateCopy(open []*schema.Report) *schema.File {
	messageID, isChanged := open[0].MessageID, false
	file := c.FindCopy(messageID)
	if file == nil {
		file = &schema.File{
			ID: deriveCopyID(messageID), MessageID: messageID, TimeMs: open[0].CreatedMs, IsReportCopy: true, Upload: new(schema.Upload),
		}
	}
	if file.Source == nil {
		file.Source, isChanged = &schema.FileSource{Attachment: parseAttachment(open[0].Filing.Report)}, true
	}
	if LacksFile(file) {
		isChanged = c.fillCopy(file) || isChanged
	}
	if seed := deriveCopySeed(selectSeedReport(open, file)); seed != file.Upload.Seed {
		file.Upload.Seed, isChanged = seed, true
		restartUpload(file)
	}
	if isChanged {
		c.saveCopy(file)
	}
	return file
}

// parseAttachment returns the zero value unless evidence, an encoded report, has an attachment.
func parseAttachment(evidence []byte) franking.Attachment {
	report, err := franking.ParseReport(evidence)
	if err != nil {
		return franking.Attachment{}
	}
	content, _ := franking.ParseContent(report.Content) // Invalid content has no attachment.
	return content.Attachment
}

// fillCopy adds the locators and the renditions of the reported message to file, and reports whether it lacked any.
func (c *Copies) fillCopy(file *schema.File) (isChanged bool) {
	message, previewed := c.messages.FindMessage(file.MessageID), c.takePreviewedFile(file.MessageID)
	if message == nil && previewed != nil {
		message = previewed.message
	}
	if message == nil {
		return false
	}
	if file.Source.Round == 0 && message.Round != 0 {
		file.Source.Locators, file.Source.Round, isChanged = message.Locators, message.Round, true
	}
	for index, state := range file.Renditions {
		if state.State == schema.RenditionHeld {
			continue
		}
		plaintext := c.files.LoadRendition(message.FileID, index)
		if plaintext == nil && previewed != nil {
			plaintext = previewed.plaintexts[index]
		}
		if plaintext != nil {
			c.addRendition(file, index, plaintext)
			isChanged = true
		}
	}
	return isChanged
}

func (c *Copies) addRendition(file *schema.File, index int, plaintext []byte) {
	c.DB.DeletePrefix(buildPagePrefix(renditionID{file.ID, index}))
	c.files.HoldRendition(file, index, plaintext)
	restartUpload(file)
}

// restartUpload discards the acknowledgements of file. A copy that the member has chosen to send at once waits for no cover upload.
func restartUpload(file *schema.File) {
	file.Upload.Restart()
	file.Upload.IsImmediate = file.Upload.IsImmediate || file.IsReportCopy && file.IsExplicit && HasRendition(file)
}

func (c *Copies) saveCopy(file *schema.File) {
	c.files.SaveFile(file)
	c.progress.emitChange(file)
}

// extendCopies follows the download of the rendition of attachment with index. It matches by digest, because the ID of a pinned
// post's copy changes with each addition to its group.
func (c *Copies) extendCopies(attachment franking.Attachment, index int, plaintext []byte) {
	isMatch := func(other franking.Attachment) bool {
		return schema.ListRenditions(other)[index] == schema.ListRenditions(attachment)[index]
	}
	for _, file := range schema.ScanByID(c.files.Active) {
		if file.Source != nil && isMatch(file.Source.Attachment) && file.Renditions[index].State != schema.RenditionHeld {
			c.addRendition(file, index, plaintext)
			c.saveCopy(file)
		}
	}
	for _, previewed := range c.previewed {
		if isMatch(previewed.message.Content.Attachment) {
			previewed.plaintexts[index] = plaintext
		}
	}
}

// SweepCopies follows each fill of a round. It covers the reports that have closed, and those of another copy of the profile.
func (c *Copies) SweepCopies(round uint64) {
	if round < c.nextSweepRound {
		return
	}
	c.nextSweepRound = round + c.Network.CountRounds(sweepInterval)
	c.previewed = slices.DeleteFunc(c.previewed, func(previewed *previewedFile) bool { return round > previewed.endRound })
	byMessage := c.groupOpenReports()
	for _, open := range schema.ScanByID(byMessage) {
		c.updateCopy(open)
	}
	for _, file := range c.files.Active {
		if file.IsReportCopy && byMessage[file.MessageID] == nil {
			c.files.EraseFile(file.ID)
		}
	}
}

func hasRenditionState(file *schema.File, expected schema.RenditionState) bool {
	return slices.ContainsFunc(file.Renditions[:], func(state schema.Rendition) bool { return state.State == expected })
}

// HasRendition reports whether the copy file has anything to upload.
func HasRendition(file *schema.File) bool { return hasRenditionState(file, schema.RenditionHeld) }

// LacksFile reports whether the copy file has at most a preview.
func LacksFile(file *schema.File) bool {
	return file.Renditions[schema.RenditionFile].State != schema.RenditionHeld
}

// IsCopyDownloading reports whether file is a copy that needs read slots now.
func IsCopyDownloading(file *schema.File) bool {
	return file.IsReportCopy && hasRenditionState(file, schema.RenditionRequested)
}

// CanDownload reports whether the copy file lacks a rendition whose locator it has.
func CanDownload(file *schema.File) bool {
	return LacksFile(file) && file.Source != nil && len(file.Source.Locators) > 0
}

// RequestUpload is Client.UploadReportCopy, or Client.CompleteReportCopy if downloadsMissing is set.
func (c *Copies) RequestUpload(report *schema.Report, downloadsMissing bool) error {
	file := c.KeepCopy(report)
	switch {
	case report.Preview.AttachmentKind == "":
		return fmt.Errorf("%w: the reported message has no file", schema.ErrNotAllowed)
	case file == nil:
		return fmt.Errorf("%w: the report is closed", schema.ErrNotAllowed)
	case downloadsMissing && CanDownload(file):
		for index, described := range schema.ListRenditions(file.Source.Attachment) {
			if state := &file.Renditions[index]; described.Size != 0 && state.State != schema.RenditionHeld {
				*state = schema.Rendition{State: schema.RenditionRequested, Size: int(described.Size), ReceivedSize: state.ReceivedSize}
			}
		}
	case !HasRendition(file):
		return fmt.Errorf("%w: neither the reported file nor its preview has been downloaded", schema.ErrNotAllowed)
	}
	file.IsExplicit = file.IsExplicit || downloadsMissing
	file.Upload.IsImmediate = HasRendition(file) && !file.Upload.IsComplete()
	c.saveCopy(file)
	return nil
}

// findWaitingCopy returns the copy that replaces the next cover upload, or nil. Moderation fetches only that of a report with a case.
// A resolved case comes last, because only an amendment can still need its file.
func (c *Copies) findWaitingCopy() *schema.File {
	var waiting []*schema.Report
	for _, open := range schema.ScanByID(c.groupOpenReports()) {
		file := c.updateCopy(open)
		if report := selectSeedReport(open, file); report.HasVerdict() && HasRendition(file) && !file.Upload.IsComplete() &&
			!file.Upload.IsImmediate {
			waiting = append(waiting, report)
		}
	}
	if len(waiting) == 0 {
		return nil
	}
	return c.FindCopy(slices.MinFunc(waiting, func(a, b *schema.Report) int {
		return cmp.Or(cmp.Compare(rankReport(b), rankReport(a)), cmp.Compare(b.Filing.Category, a.Filing.Category),
			cmp.Compare(a.CreatedMs, b.CreatedMs))
	}).MessageID)
}
