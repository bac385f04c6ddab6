// Package photo prepares an image file for [client.Client.SendFile]. It is separate from package client, so that a program
// with other decoders, such as the web app, does not link these.
package photo

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	_ "image/jpeg" // It registers its decoder.
	_ "image/png"  // It registers its decoder.
	"io"
	"regexp"
	"strings"

	_ "golang.org/x/image/webp" // It registers its decoder.

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/client/internal/raster"
)

// MaxPixelCount is that of the largest image that Prepare decodes.
const MaxPixelCount = 64 << 20

// MaxPartCount is the most photos into which Prepare divides a tall image.
const MaxPartCount = 20

// maxPhotoPixelCount is that of the largest photo that Prepare encodes. journal/attachments.md has the measurements.
const maxPhotoPixelCount = 1600 * 1200

var (
	// ErrNotPhoto means that the file is no still image of a known format. It can be sent as it is.
	ErrNotPhoto = errors.New("the file is not a still JPEG, PNG or WebP image")
	// ErrUnsupportedFormat means that the file is a camera's image that Prepare cannot decode. It probably records where it was taken.
	ErrUnsupportedFormat = errors.New("HEIC, AVIF, JPEG XL, TIFF and raw images cannot be converted")
	// ErrAnimationMetadata means that the file is an animation with metadata. A photo would have only its first frame.
	ErrAnimationMetadata = errors.New("the image is an animation, from which its metadata cannot be removed")
	// ErrMovieLocation means that the file is a GIF or a video that records where it was made.
	ErrMovieLocation = errors.New("the animation or video records a location, which cannot be removed")
)

// unsupportedPattern matches the signatures of ErrUnsupportedFormat, in hexadecimal.
var unsupportedPattern = regexp.MustCompile(fmt.Sprintf(
	"^(.{8}%x(%x|%x|%x|%x|%x)|.{8}%x|ff0a|4949(2a00|2b00|524f|5253|5500)|4d4d(002a|002b|4f52)|%x)",
	"ftyp", "he", "mif", "msf", "avi", "crx", "JXL ", "FUJIFILM"))

// Prepare decodes a JPEG, PNG or WebP image, applies its orientation, and encodes it within [client.TargetPhotoSize], with
// a preview and a placeholder. The result has only the pixels: no metadata, and no Name. The type is judged by content.
//
// It returns one photo, or up to MaxPartCount overlapping parts of a scrolling screenshot, from the top. Send each as a message.
func Prepare(encoded []byte) ([]client.PreparedFile, error) {
	return prepareWithin(encoded, client.TargetPhotoSize)
}

// PrepareDetailed is [Prepare] within [client.DetailedPhotoSize].
func PrepareDetailed(encoded []byte) ([]client.PreparedFile, error) {
	return prepareWithin(encoded, client.DetailedPhotoSize)
}

func prepareWithin(encoded []byte, maxSize int) ([]client.PreparedFile, error) {
	config, format, err := image.DecodeConfig(bytes.NewReader(encoded))
	isAnimated, hasMetadata := inspectAnimation(encoded)
	switch _, isKnown := metadataFormats[format]; {
	case isAnimated && hasMetadata:
		return nil, ErrAnimationMetadata
	case isAnimated:
		return nil, ErrNotPhoto
	case !isKnown && unsupportedPattern.MatchString(fmt.Sprintf("%.12x", encoded)):
		return nil, ErrUnsupportedFormat
	case !isKnown && hasMovieLocation(encoded):
		return nil, ErrMovieLocation
	case !isKnown: // The program may have registered other decoders.
		return nil, ErrNotPhoto
	case err != nil:
		return nil, fmt.Errorf("%w: decode the %s image: %w", client.ErrInvalidArgument, format, err)
	case min(config.Width, config.Height) < 1 || config.Width > MaxPixelCount/config.Height:
		return nil, fmt.Errorf("%w: the image has %d by %d pixels, expected 1 to %d in total",
			client.ErrFileTooLarge, config.Width, config.Height, MaxPixelCount)
	}
	// Some programs omit the marker that ends a JPEG. Each decoder ignores what follows its image.
	decoded, _, err := image.Decode(io.MultiReader(bytes.NewReader(encoded), strings.NewReader("\xff\xd9")))
	if err != nil {
		return nil, fmt.Errorf("%w: decode the %s image: %w", client.ErrInvalidArgument, format, err)
	}
	if format == "webp" {
		expandVideoRange(decoded)
	}
	transform := transforms[readOrientation(encoded, format)]
	parts, err := listParts(transform.mapSize(decoded.Bounds().Size()))
	if err != nil {
		return nil, err
	}
	files := make([]client.PreparedFile, len(parts))
	for index, part := range parts {
		stored := decoded.(subImager).SubImage(transform.findStoredRectangle(part, decoded.Bounds()))
		upright := transform.apply(raster.ScaleImage(stored, raster.FitSize(stored, maxPhotoPixelCount)))
		files[index].Data = raster.EncodeWithin(upright, maxSize)
		files[index].Preview, files[index].Placeholder = raster.DerivePreview(upright)
	}
	return files, nil
}

// subImager is implemented by the results of the three decoders.
type subImager interface {
	SubImage(image.Rectangle) image.Image
}

// listParts divides an upright image of size, as the page does. The parts overlap, so that each line of text is whole in one of them.
func listParts(size image.Point) (parts []image.Rectangle, _ error) {
	const minPartHeight, maxAspectRatio = 1800, 2.5 // A phone's screen is up to that much taller than wide.
	maxHeight, overlap := max(int(maxAspectRatio*float64(size.X)), minPartHeight), (size.X+9)/10
	count := (size.Y + maxHeight - 1) / maxHeight
	if count > MaxPartCount {
		return nil, fmt.Errorf("%w: the image has %d by %d pixels, and the limit at that width is %d in height",
			client.ErrFileTooLarge, size.X, size.Y, MaxPartCount*maxHeight)
	}
	for index := range count {
		parts = append(parts, image.Rect(0, index*(size.Y-overlap)/count, size.X, (index+1)*(size.Y-overlap)/count+overlap))
	}
	return parts, nil
}

// expandVideoRange converts a lossy WebP in place. Its samples have the range of ITU-R BT.601, and package image assumes that of JPEG.
func expandVideoRange(decoded image.Image) {
	planes, isLossy := decoded.(*image.YCbCr)
	if withAlpha, hasAlpha := decoded.(*image.NYCbCrA); hasAlpha {
		planes = &withAlpha.YCbCr
	} else if !isLossy {
		return
	}
	expandPlane := func(plane []byte, oldZero, newZero, oldRange int) {
		for index, sample := range plane {
			plane[index] = byte(min(max((int(sample)-oldZero)*255/oldRange+newZero, 0), 255))
		}
	}
	expandPlane(planes.Y, 16, 0, 219)
	expandPlane(planes.Cb, 128, 128, 224)
	expandPlane(planes.Cr, 128, 128, 224)
}
