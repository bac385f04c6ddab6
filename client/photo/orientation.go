package photo

import (
	"bytes"
	"image"

	"github.com/bep/imagemeta"
)

// metadataFormats has the names that package image gives to the formats that Prepare decodes.
var metadataFormats = map[string]imagemeta.ImageFormat{"jpeg": imagemeta.JPEG, "png": imagemeta.PNG, "webp": imagemeta.WebP}

// readOrientation returns the value of the Exif tag Orientation, or 0.
func readOrientation(encoded []byte, format string) (orientation uint16) {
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

// transforms says how each orientation other than the upright one maps a stored pixel: it is mirrored, and then transposed.
var transforms = map[uint16]struct{ mirrorsX, mirrorsY, isTransposed bool }{
	2: {true, false, false}, 3: {true, true, false}, 4: {false, true, false},
	5: {false, false, true}, 6: {false, true, true}, 7: {true, true, true}, 8: {true, false, true},
}

func applyOrientation(stored *image.RGBA, orientation uint16) *image.RGBA {
	transform, isListed := transforms[orientation]
	if !isListed {
		return stored
	}
	width, height := stored.Rect.Dx(), stored.Rect.Dy()
	upright := image.NewRGBA(stored.Rect)
	if transform.isTransposed {
		upright = image.NewRGBA(image.Rect(0, 0, height, width))
	}
	for y := range height {
		for x := range width {
			target := image.Pt(x, y)
			if transform.mirrorsX {
				target.X = width - 1 - x
			}
			if transform.mirrorsY {
				target.Y = height - 1 - y
			}
			if transform.isTransposed {
				target.X, target.Y = target.Y, target.X
			}
			upright.SetRGBA(target.X, target.Y, stored.RGBAAt(x, y))
		}
	}
	return upright
}
