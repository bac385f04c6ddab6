// Package raster scales pixels and encodes the renditions of a photo. The web app does not link it.
package raster

import (
	"bytes"
	"image"
	"image/jpeg"
	"math"
	"sort"

	"golang.org/x/image/draw"

	"hushmarket.example/hush/internal/protocol/media"
)

// A rendition has the most pixels, up to its limit, at which minQuality fits its size. journal/attachments.md has the measurements.
const (
	maxPreviewPixelCount   = 400 * 300
	minQuality, maxQuality = 25, 85
	pixelCountStep         = 0.8
	placeholderSide        = 4
)

// DerivePreview returns the preview and the placeholder of photo.
func DerivePreview(photo image.Image) (preview, placeholder []byte) {
	small := ScaleImage(photo, FitSize(photo, maxPreviewPixelCount))
	for index, value := range ScaleImage(small, image.Pt(placeholderSide, placeholderSide)).Pix {
		if index%4 != 3 { // That is the alpha channel.
			placeholder = append(placeholder, value)
		}
	}
	return EncodeWithin(small, media.TargetPreviewSize), placeholder
}

// FitSize returns the size of source, reduced to maxPixelCount and to media.MaxPhotoSide.
func FitSize(source image.Image, maxPixelCount float64) image.Point {
	width, height := float64(source.Bounds().Dx()), float64(source.Bounds().Dy())
	scale := min(1, math.Sqrt(maxPixelCount/(width*height)), media.MaxPhotoSide/max(width, height))
	return image.Pt(max(int(math.Round(width*scale)), 1), max(int(math.Round(height*scale)), 1))
}

// ScaleImage puts a transparent source on white.
func ScaleImage(source image.Image, size image.Point) *image.RGBA {
	scaled := image.NewRGBA(image.Rectangle{Max: size})
	draw.Draw(scaled, scaled.Rect, image.White, image.Point{}, draw.Src)
	draw.CatmullRom.Scale(scaled, scaled.Rect, source, source.Bounds(), draw.Over, nil)
	return scaled
}

// EncodeWithin returns a JPEG of at most maxSize bytes.
func EncodeWithin(source *image.RGBA, maxSize int) []byte {
	scaled := source
	encode := func(quality int) []byte {
		var encoded bytes.Buffer
		_ = jpeg.Encode(&encoded, scaled, &jpeg.Options{Quality: quality}) // The size is valid, and a bytes.Buffer never fails.
		return encoded.Bytes()
	}
	best := encode(minQuality)
	for pixelCount := float64(source.Rect.Dx() * source.Rect.Dy()); len(best) > maxSize; best = encode(minQuality) {
		pixelCount *= min(pixelCountStep, float64(maxSize)/float64(len(best)))
		scaled = ScaleImage(source, FitSize(source, pixelCount))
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
