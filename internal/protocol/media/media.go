// Package media checks by content that a rendition has the type that its sender claims, and bounds the work of its decoder.
// Senders, recipients and moderation use the same checks. The package decodes no pixel or sample, does no I/O and reads no clock.
package media

import (
	"bytes"
	"errors"
	"fmt"

	"hushmarket.example/hush/franking"
)

// Limits of a photo. journal/attachments.md derives the sizes from the read slots of the data setting "low".
const (
	// MaxPhotoSide bounds the width and the height, in pixels.
	MaxPhotoSide = 2048
	// TargetPhotoSize and TargetPreviewSize are the byte counts that an encoder should not exceed: 34 and 3 pages.
	TargetPhotoSize   = 34 * 3072
	TargetPreviewSize = 3 * 3072
	// DetailedPhotoSize replaces TargetPhotoSize for small print. It is the most that has the same upload size class: 11 chunks.
	DetailedPhotoSize = 55 * 3072
)

// ErrInvalid is wrapped by every error of this package.
var ErrInvalid = errors.New("invalid media")

// CheckRendition returns nil if plaintext may be given to a decoder of mediaType. Any bytes pass for a type that is never decoded.
func CheckRendition(mediaType franking.MediaType, plaintext []byte) error {
	switch {
	case mediaType == franking.MediaJPEG:
		photo, err := ParseJPEG(plaintext)
		if err == nil && len(photo.Stripped) != len(plaintext) {
			return fmt.Errorf("%w: the JPEG has %d bytes of metadata", ErrInvalid, len(plaintext)-len(photo.Stripped))
		}
		return err
	case mediaType.IsAudio() && DetectAudioType(plaintext) != mediaType:
		return fmt.Errorf("%w: the file is not %s", ErrInvalid, mediaType)
	}
	return nil
}

// DetectAudioType returns the type of a container that browsers record, or franking.MediaOther.
func DetectAudioType(plaintext []byte) franking.MediaType {
	switch {
	case bytes.HasPrefix(plaintext, []byte("OggS\x00")):
		return franking.MediaOggAudio
	case bytes.HasPrefix(plaintext, []byte("\x1a\x45\xdf\xa3")):
		return franking.MediaWebMAudio
	case len(plaintext) >= 8 && string(plaintext[4:8]) == "ftyp":
		return franking.MediaMP4Audio
	}
	return franking.MediaOther
}
