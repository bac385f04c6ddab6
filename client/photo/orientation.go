package photo

import (
	"bytes"
	"image"
	"io"

	"github.com/bep/imagemeta"
	"golang.org/x/image/riff"
)

// metadataFormats has the names that package image gives to the formats that Prepare decodes. Exif data by itself is a TIFF.
var metadataFormats = map[string]imagemeta.ImageFormat{"jpeg": imagemeta.JPEG, "png": imagemeta.PNG, "webp": imagemeta.TIFF}

// readOrientation returns the value of the Exif tag Orientation, or 0.
func readOrientation(encoded []byte, format string) (orientation uint16) {
	if format == "webp" {
		encoded = extractWebPExif(encoded)
	}
	_, _ = imagemeta.Decode(imagemeta.Options{ // A viewer also shows an image whose metadata is damaged.
		R: bytes.NewReader(encoded), ImageFormat: metadataFormats[format], Sources: imagemeta.EXIF,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return tag.Namespace == "IFD0" && tag.Tag == "Orientation" },
		HandleTag: func(tag imagemeta.TagInfo) error {
			orientation, _ = tag.Value.(uint16)
			return imagemeta.ErrStopWalking
		},
	})
	return orientation
}

// extractWebPExif returns nil if encoded has no Exif data. Some encoders, such as libvips, start that with the header that it has
// in a JPEG, which imagemeta does not accept in a WebP.
func extractWebPExif(encoded []byte) []byte {
	_, chunks, err := riff.NewReader(bytes.NewReader(encoded))
	for err == nil {
		var id riff.FourCC
		var chunk io.Reader
		if id, _, chunk, err = chunks.Next(); err == nil && id == (riff.FourCC{'E', 'X', 'I', 'F'}) {
			exif, _ := io.ReadAll(chunk) // A truncated chunk may still have the orientation.
			return bytes.TrimPrefix(exif, []byte("Exif\x00\x00"))
		}
	}
	return nil
}

// transform maps a stored pixel to an upright one: it is mirrored, and then transposed.
type transform struct{ mirrorsX, mirrorsY, isTransposed bool }

// transforms has each orientation other than the upright one.
var transforms = map[uint16]transform{
	2: {true, false, false}, 3: {true, true, false}, 4: {false, true, false},
	5: {false, false, true}, 6: {false, true, true}, 7: {true, true, true}, 8: {true, false, true},
}

// mapSize converts a stored size to the upright one, and the reverse.
func (t transform) mapSize(size image.Point) image.Point {
	if t.isTransposed {
		return image.Pt(size.Y, size.X)
	}
	return size
}

// findStoredRectangle returns the part of bounds, those of the stored image, that t maps to upright.
func (t transform) findStoredRectangle(upright, bounds image.Rectangle) image.Rectangle {
	first, last := t.mapSize(upright.Min), t.mapSize(upright.Max)
	if t.mirrorsX {
		first.X, last.X = bounds.Dx()-last.X, bounds.Dx()-first.X
	}
	if t.mirrorsY {
		first.Y, last.Y = bounds.Dy()-last.Y, bounds.Dy()-first.Y
	}
	return image.Rectangle{Min: first, Max: last}.Add(bounds.Min)
}

func (t transform) apply(stored *image.RGBA) *image.RGBA {
	if t == (transform{}) {
		return stored
	}
	width, height := stored.Rect.Dx(), stored.Rect.Dy()
	upright := image.NewRGBA(image.Rectangle{Max: t.mapSize(stored.Rect.Size())})
	for y := range height {
		for x := range width {
			target := image.Pt(x, y)
			if t.mirrorsX {
				target.X = width - 1 - x
			}
			if t.mirrorsY {
				target.Y = height - 1 - y
			}
			if t.isTransposed {
				target.X, target.Y = target.Y, target.X
			}
			upright.SetRGBA(target.X, target.Y, stored.RGBAAt(x, y))
		}
	}
	return upright
}
