package franking

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Limits of an Attachment, in bytes.
const (
	MaxFileSize    = 4 << 20
	MaxPreviewSize = 15 << 10
	MaxCaptionSize = 4 << 10
	// PlaceholderSize is that of 4 by 4 pixels, row by row, each with a red, a green and a blue byte.
	PlaceholderSize = 4 * 4 * 3
)

// kindAttachment replaces KindText in the encoding of a text with an Attachment, so that earlier releases do not show the
// caption alone. A parsed Content has KindText, and so every rule for texts applies to it.
const kindAttachment ContentKind = 6

// MediaType is the type that a sender claims for a Rendition. The values are part of the wire format.
type MediaType uint8

// The media types. Any other value is treated as MediaOther.
const (
	MediaOther     MediaType = 0
	MediaJPEG      MediaType = 1
	MediaOggAudio  MediaType = 2
	MediaWebMAudio MediaType = 3
	MediaMP4Audio  MediaType = 4
)

// String returns the MIME type.
func (t MediaType) String() string {
	switch t {
	case MediaJPEG:
		return "image/jpeg"
	case MediaOggAudio:
		return "audio/ogg"
	case MediaWebMAudio:
		return "audio/webm"
	case MediaMP4Audio:
		return "audio/mp4"
	default:
		return "application/octet-stream"
	}
}

// IsAudio reports whether t is the type of a voice note.
func (t MediaType) IsAudio() bool { return t >= MediaOggAudio && t <= MediaMP4Audio }

// Rendition commits to one form of a file. The zero value means none.
type Rendition struct {
	Type   MediaType
	Size   uint32
	Digest [sha256.Size]byte
}

// DescribeRendition returns the Rendition of plaintext, which has at most MaxFileSize bytes.
func DescribeRendition(mediaType MediaType, plaintext []byte) Rendition {
	return Rendition{Type: mediaType, Size: uint32(len(plaintext)), Digest: sha256.Sum256(plaintext)}
}

// Matches reports whether plaintext is the one file that r commits to.
func (r Rendition) Matches(plaintext []byte) bool {
	return r.Size != 0 && len(plaintext) == int(r.Size) && sha256.Sum256(plaintext) == r.Digest
}

// Attachment describes the file of a text, whose Text is then the caption and may be empty. The zero value means none.
// It has no key or address (I3). Its fields are the sender's claims: only the digests can be verified.
type Attachment struct {
	// Name is untrusted, may be empty, and may contain path separators.
	Name string
	File Rendition
	// Preview, Width, Height and Placeholder are set only for a photo. Width and Height are those of File, in pixels.
	Preview       Rendition
	Width, Height uint16
	Placeholder   [PlaceholderSize]byte
	// DurationMs is set only for a voice note.
	DurationMs uint32
}

// IsZero reports whether there is no attachment.
func (a Attachment) IsZero() bool { return a == Attachment{} }

// IsPhoto reports whether a has a preview and a placeholder.
func (a Attachment) IsPhoto() bool { return a.File.Type == MediaJPEG }

// listFields returns pointers to the fixed-size fields that follow File in the encoding.
func (a *Attachment) listFields() []any {
	switch {
	case a.IsPhoto():
		return []any{&a.Preview, &a.Width, &a.Height, &a.Placeholder}
	case a.File.Type.IsAudio():
		return []any{&a.DurationMs}
	default:
		return nil
	}
}

// encodeAttachment returns version || 6 || name length || name || File || listFields || caption. Integers are big-endian.
func (c Content) encodeAttachment() ([]byte, error) {
	a := c.Attachment
	if err := c.validateAttachment(); err != nil {
		return nil, err
	}
	encoded := append([]byte{contentVersion, byte(kindAttachment), byte(len(a.Name))}, a.Name...)
	for _, field := range append([]any{&a.File}, a.listFields()...) {
		encoded, _ = binary.Append(encoded, binary.BigEndian, field) // Each has a fixed size.
	}
	return append(encoded, c.Text...), nil
}

// parseAttachment takes the bytes that follow name.
func parseAttachment(name string, fields []byte) (Content, error) {
	a := Attachment{Name: name}
	var err error
	decodeField := func(field any) {
		if err == nil {
			var size int
			size, err = binary.Decode(fields, binary.BigEndian, field)
			fields = fields[size:]
		}
	}
	decodeField(&a.File)
	for _, field := range a.listFields() {
		decodeField(field)
	}
	if err != nil {
		return Content{}, fmt.Errorf("%w: attachment is truncated", ErrInvalidContent)
	}
	content := Content{Kind: KindText, Text: string(fields), Attachment: a}
	if err := content.validateAttachment(); err != nil {
		return Content{}, err
	}
	return content, nil
}

func (c Content) validateAttachment() error {
	a := c.Attachment
	switch {
	case c != Content{Kind: KindText, Text: c.Text, Attachment: a}:
		return fmt.Errorf("%w: only a text can have an Attachment, and Name must be empty", ErrInvalidContent)
	case len(c.Text) > MaxCaptionSize:
		return fmt.Errorf("%w: caption has %d bytes, the limit is %d", ErrInvalidContent, len(c.Text), MaxCaptionSize)
	case len(a.Name) > MaxNameSize:
		return fmt.Errorf("%w: file name has %d bytes, the limit is %d", ErrInvalidContent, len(a.Name), MaxNameSize)
	case a.File.Size == 0 || a.File.Size > MaxFileSize:
		return fmt.Errorf("%w: file has %d bytes, expected 1 to %d", ErrInvalidContent, a.File.Size, MaxFileSize)
	case a.IsPhoto() && (a.Preview.Type != MediaJPEG || a.Preview.Size == 0 || a.Preview.Size > MaxPreviewSize):
		return fmt.Errorf("%w: preview has %d bytes of %s, expected 1 to %d of %s",
			ErrInvalidContent, a.Preview.Size, a.Preview.Type, MaxPreviewSize, MediaJPEG)
	case a.IsPhoto() && (a.Width == 0 || a.Height == 0):
		return fmt.Errorf("%w: photo has %d by %d pixels", ErrInvalidContent, a.Width, a.Height)
	case !a.IsPhoto() && a != Attachment{Name: a.Name, File: a.File, DurationMs: a.DurationMs}:
		return fmt.Errorf("%w: Preview, Width, Height and Placeholder must be zero for type %s", ErrInvalidContent, a.File.Type)
	case !a.File.Type.IsAudio() && a.DurationMs != 0:
		return fmt.Errorf("%w: DurationMs must be 0 for type %s", ErrInvalidContent, a.File.Type)
	}
	return nil
}
