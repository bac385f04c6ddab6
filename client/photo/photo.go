// Package photo prepares an image file for [client.Client.SendFile]. It is separate from package client, so that a program
// with other decoders, such as the web app, does not link these.
package photo

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	_ "image/png" // It registers its decoder.
	"math"
	"regexp"
	"sort"

	"golang.org/x/image/draw"
	_ "golang.org/x/image/webp" // It registers its decoder.

	"hushmarket.example/hush/client"
)

// MaxPixelCount is that of the largest image that Prepare decodes.
const MaxPixelCount = 64 << 20

// A rendition has the most pixels, up to its limit, at which minQuality fits its size. journal/attachments.md has the measurements.
const (
	maxPhotoPixelCount     = 1600 * 1200
	maxPreviewPixelCount   = 400 * 300
	minQuality, maxQuality = 25, 85
	pixelCountStep         = 0.8
	placeholderSide        = 4
)

var (
	// ErrNotPhoto means that the file is no still image of a known format. It can be sent as it is.
	ErrNotPhoto = errors.New("the file is not a JPEG, PNG or WebP image")
	// ErrUnsupportedFormat means that the file is a camera's image that Prepare cannot decode. It probably records where it was taken.
	ErrUnsupportedFormat = errors.New("HEIC, AVIF, JPEG XL, TIFF and raw images cannot be converted")
)

// unsupportedPattern matches the signatures of ErrUnsupportedFormat, in hexadecimal.
var unsupportedPattern = regexp.MustCompile(fmt.Sprintf("^(.{8}%x(%x|%x|%x|%x|%x)|.{8}%x|ff0a|49492a00|4d4d002a)",
	"ftyp", "he", "mif", "msf", "avi", "crx", "JXL "))

// Prepare decodes a JPEG, PNG or WebP image, applies its orientation, and encodes it within [client.TargetPhotoSize], with
// a preview and a placeholder. The result has only the pixels: no metadata, and no Name. The type is judged by content.
func Prepare(encoded []byte) (client.PreparedFile, error) {
	return prepareWithin(encoded, client.TargetPhotoSize)
}

// PrepareDetailed is [Prepare] within [client.DetailedPhotoSize].
func PrepareDetailed(encoded []byte) (client.PreparedFile, error) {
	return prepareWithin(encoded, client.DetailedPhotoSize)
}

func prepareWithin(encoded []byte, maxSize int) (client.PreparedFile, error) {
	config, format, err := image.DecodeConfig(bytes.NewReader(encoded))
	switch _, isKnown := metadataFormats[format]; {
	case !isKnown && unsupportedPattern.MatchString(fmt.Sprintf("%.12x", encoded)):
		return client.PreparedFile{}, ErrUnsupportedFormat
	case !isKnown: // The program may have registered other decoders.
		return client.PreparedFile{}, ErrNotPhoto
	case err != nil:
		return client.PreparedFile{}, fmt.Errorf("%w: decode the %s image: %w", client.ErrInvalidArgument, format, err)
	case min(config.Width, config.Height) < 1 || config.Width > MaxPixelCount/config.Height:
		return client.PreparedFile{}, fmt.Errorf("%w: the image has %d by %d pixels, expected 1 to %d in total",
			client.ErrFileTooLarge, config.Width, config.Height, MaxPixelCount)
	}
	decoded, _, err := image.Decode(bytes.NewReader(encoded))
	if err != nil {
		return client.PreparedFile{}, fmt.Errorf("%w: decode the %s image: %w", client.ErrInvalidArgument, format, err)
	}
	if format == "webp" {
		expandVideoRange(decoded)
	}
	upright := applyOrientation(scaleImage(decoded, fitSize(decoded, maxPhotoPixelCount)), readOrientation(encoded, format))
	small := scaleImage(upright, fitSize(upright, maxPreviewPixelCount))
	file := client.PreparedFile{Data: encodeWithin(upright, maxSize), Preview: encodeWithin(small, client.TargetPreviewSize)}
	for index, value := range scaleImage(small, image.Pt(placeholderSide, placeholderSide)).Pix {
		if index%4 != 3 { // That is the alpha channel.
			file.Placeholder = append(file.Placeholder, value)
		}
	}
	return file, nil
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

// fitSize returns the size of source, reduced to maxPixelCount and to client.MaxPhotoSide.
func fitSize(source image.Image, maxPixelCount float64) image.Point {
	width, height := float64(source.Bounds().Dx()), float64(source.Bounds().Dy())
	scale := min(1, math.Sqrt(maxPixelCount/(width*height)), client.MaxPhotoSide/max(width, height))
	return image.Pt(max(int(math.Round(width*scale)), 1), max(int(math.Round(height*scale)), 1))
}

// scaleImage puts a transparent source on white.
func scaleImage(source image.Image, size image.Point) *image.RGBA {
	scaled := image.NewRGBA(image.Rectangle{Max: size})
	draw.Draw(scaled, scaled.Rect, image.White, image.Point{}, draw.Src)
	draw.CatmullRom.Scale(scaled, scaled.Rect, source, source.Bounds(), draw.Over, nil)
	return scaled
}

// encodeWithin returns a JPEG of at most maxSize bytes.
func encodeWithin(source *image.RGBA, maxSize int) []byte {
	scaled := source
	encode := func(quality int) []byte {
		var encoded bytes.Buffer
		_ = jpeg.Encode(&encoded, scaled, &jpeg.Options{Quality: quality}) // The size is valid, and a bytes.Buffer never fails.
		return encoded.Bytes()
	}
	best := encode(minQuality)
	for pixelCount := float64(source.Rect.Dx() * source.Rect.Dy()); len(best) > maxSize; best = encode(minQuality) {
		pixelCount *= min(pixelCountStep, float64(maxSize)/float64(len(best)))
		scaled = scaleImage(source, fitSize(source, pixelCount))
	}
	sort.Search(maxQuality-minQuality, func(index int) bool {
		encoded := encode(minQuality + index + 1)
		if len(encoded) <= maxSize {
			best = encoded
		}
		return len(encoded) > maxSize
	})
	return best
}
