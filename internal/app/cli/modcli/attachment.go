package modcli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/cli"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

type renditionView struct {
	Type   string `json:"type"`
	Size   uint32 `json:"size"`
	SHA256 string `json:"sha256"`
}

// attachmentView holds the sender's claims. The file's name is messageView.Name.
type attachmentView struct {
	renditionView
	Preview    renditionView `json:"preview,omitzero"`
	Width      uint32        `json:"width,omitempty"`
	Height     uint32        `json:"height,omitempty"`
	DurationMs uint32        `json:"duration_ms,omitempty"`
}

// presentAttachment maps nil to nil.
func presentAttachment(attachment *hushpb.ReportedAttachment) *attachmentView {
	if attachment == nil {
		return nil
	}
	presentRendition := func(r *hushpb.ReportedRendition) renditionView {
		if r == nil {
			return renditionView{}
		}
		return renditionView{franking.MediaType(r.Type).String(), r.Size, hex.EncodeToString(r.Digest)}
	}
	return &attachmentView{
		presentRendition(attachment.File), presentRendition(attachment.Preview), attachment.Width, attachment.Height, attachment.DurationMs,
	}
}

func (v *attachmentView) writeRenditions(output io.Writer) {
	if v == nil {
		return
	}
	fmt.Fprintf(output, "Attachment\t%s, %d bytes, SHA-256 %s\n", v.Type, v.Size, v.SHA256)
	if v.Preview.Size > 0 {
		fmt.Fprintf(output, "Preview\t%s, %d bytes, SHA-256 %s\n", v.Preview.Type, v.Preview.Size, v.Preview.SHA256)
	}
}

// saveRendition does nothing if path is empty.
func (i invocation) saveRendition(path string, request *hushpb.GetCaseFileRequest) error {
	if path == "" {
		return nil
	}
	file, err := i.GetCaseFile(i.ctx, request)
	switch {
	case err != nil:
		return err
	case len(file.Data) > 0:
		return cli.SaveFile(path, file.Data, "this case's file")
	case file.IsShardUnavailable:
		return errors.New("the file store did not answer: try again, or tell the mailbox operator")
	}
	message := "no reporter's copy of the file is stored: it can arrive days after the report, and never does if no reporter has downloaded it"
	if file.WrongCopyCount > 0 {
		message += fmt.Sprintf(". Uploads of another file, which were refused: %d", file.WrongCopyCount)
	}
	if !request.IsPreview {
		message += ". For a photo, try --save-preview"
	}
	return errors.New(message)
}
