package client

import (
	"math"

	"hushmarket.example/hush/client/internal/component/transfers"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/media"
)

var attachmentStates = map[schema.RenditionState]AttachmentState{
	schema.RenditionAbsent: AttachmentAvailable, schema.RenditionRequested: AttachmentDownloading, schema.RenditionHeld: AttachmentComplete,
	schema.RenditionUnavailable: AttachmentUnavailable, schema.RenditionInvalid: AttachmentInvalid,
}

// presentAttachment returns nil unless message has a file.
func (p *presenter) presentAttachment(message *schema.Message) *Attachment {
	file, content := p.files.FindFile(message.FileID), message.Content.Attachment
	if file == nil {
		return nil
	}
	state := file.Renditions[schema.RenditionFile]
	attachment := &Attachment{
		Kind: AttachmentKind(schema.GetAttachmentKind(content)), Name: media.SanitizeName(content.Name, content.File.Type),
		MediaType: content.File.Type.String(), Size: state.Size, Width: int(content.Width), Height: int(content.Height),
		DurationMs: content.DurationMs, State: attachmentStates[state.State], TransferredSize: min(state.ReceivedSize, state.Size),
		HasPreview: file.Renditions[schema.RenditionPreview].State == schema.RenditionHeld,
	}
	if content.IsPhoto() {
		attachment.Placeholder = content.Placeholder[:]
	}
	switch upload := file.Upload; {
	case upload != nil && !upload.IsComplete() && (upload.IsImmediate || !message.State.IsFinal()):
		fraction, timeLeft := p.uploads.MeasureProgress(file)
		attachment.State, attachment.TransferredSize = AttachmentUploading, int(fraction*float64(state.Size))
		attachment.SecondsLeft = int(math.Ceil(timeLeft.Seconds()))
		attachment.Problem, attachment.RetryAt = p.uploads.FindProblem(file)
	case state.State == schema.RenditionHeld:
		attachment.TransferredSize = state.Size
	case state.State == schema.RenditionRequested && p.Connection.IsBackground:
		attachment.Problem = ProblemBackground
	case state.State == schema.RenditionAbsent && p.files.ExceedsBudget(file, message):
		attachment.Problem = ProblemDownloadBudget
	default:
		attachment.SecondsLeft = int(math.Ceil(p.downloads.EstimateTimeLeft(file).Seconds()))
	}
	return attachment
}

func (p *presenter) presentCopyState(report *schema.Report) CopyState {
	if report.Preview.AttachmentKind == "" || !report.IsOpen() {
		return ""
	}
	switch file := p.copies.FindCopy(report.MessageID); {
	case file != nil && transfers.IsCopyDownloading(file):
		return CopyDownloading
	case file == nil || !transfers.HasRendition(file):
		return CopyMissing
	case file.Upload.IsComplete():
		return CopyUploaded
	case file.Upload.IsImmediate:
		return CopyUploading
	}
	return CopyWaiting
}
