package client

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/media"
)

// describeFile validates what any encoder has prepared. Its plaintexts share no memory with file.
func describeFile(file PreparedFile) (attachment franking.Attachment, plaintexts schema.Plaintexts, err error) {
	mediaType := franking.MediaOther
	switch isPhoto := len(file.Preview) > 0; {
	case len(file.Data) > MaxFileSize:
		return attachment, plaintexts, fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrFileTooLarge, len(file.Data), MaxFileSize)
	case len(file.Data) == 0:
		return attachment, plaintexts, fmt.Errorf("%w: the file is empty", ErrInvalidArgument)
	case isPhoto != (len(file.Placeholder) > 0) || isPhoto && (len(file.Placeholder) != PlaceholderSize || file.Duration != 0):
		return attachment, plaintexts, fmt.Errorf("%w: a photo needs a Preview, a Placeholder of %d bytes and no Duration",
			ErrInvalidArgument, PlaceholderSize)
	case isPhoto:
		mediaType = franking.MediaJPEG
		if plaintexts, err = describePhoto(file, &attachment); err != nil {
			return attachment, plaintexts, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
		}
	case file.Duration != 0:
		if mediaType = media.DetectAudioType(file.Data); !mediaType.IsAudio() || file.Duration < 0 {
			return attachment, plaintexts, fmt.Errorf("%w: a voice note must be Ogg, WebM or MP4, with a positive Duration", ErrInvalidArgument)
		}
		attachment.DurationMs = uint32(min(file.Duration.Milliseconds(), math.MaxUint32))
		fallthrough
	default:
		plaintexts[schema.RenditionFile] = bytes.Clone(file.Data)
	}
	if attachment.File = franking.DescribeRendition(mediaType, plaintexts[schema.RenditionFile]); file.Name != "" {
		attachment.Name = media.SanitizeName(file.Name, mediaType)
	}
	return attachment, plaintexts, nil
}

// describePhoto sets the fields of attachment that only a photo has.
func describePhoto(file PreparedFile, attachment *franking.Attachment) (plaintexts schema.Plaintexts, _ error) {
	photo, err := media.ParseJPEG(file.Data)
	if err != nil {
		return plaintexts, fmt.Errorf("photo: %w", err)
	}
	preview, err := media.ParseJPEG(file.Preview)
	if err != nil {
		return plaintexts, fmt.Errorf("preview: %w", err)
	}
	if len(preview.Stripped) > MaxPreviewSize {
		return plaintexts, fmt.Errorf("the preview has %d bytes, and the limit is %d", len(preview.Stripped), MaxPreviewSize)
	}
	attachment.Preview = franking.DescribeRendition(franking.MediaJPEG, preview.Stripped)
	attachment.Width, attachment.Height = uint16(photo.Width), uint16(photo.Height)
	attachment.Placeholder = [PlaceholderSize]byte(file.Placeholder)
	return schema.Plaintexts{schema.RenditionPreview: preview.Stripped, schema.RenditionFile: photo.Stripped}, nil
}

// prepareForwardedFile takes data, the checked file of attachment. The name of a photo or a voice note is not displayed.
func prepareForwardedFile(attachment franking.Attachment, data []byte) (file PreparedFile, err error) {
	file.Data = data
	switch AttachmentKind(schema.GetAttachmentKind(attachment)) {
	case AttachmentPhoto:
		file.Preview, file.Placeholder, err = derivePreview(data)
	case AttachmentVoice:
		file.Duration = time.Duration(max(attachment.DurationMs, 1)) * time.Millisecond
	default:
		file.Name = media.SanitizeName(attachment.Name, attachment.File.Type)
	}
	return file, err
}
