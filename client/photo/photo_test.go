package photo_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/client/photo"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/media"
	"hushmarket.example/hush/internal/testutil"
)

func encodeJPEG(pixels image.Image) []byte {
	var encoded bytes.Buffer
	testutil.PanicOnError(jpeg.Encode(&encoded, pixels, nil))
	return encoded.Bytes()
}

func encodePNG(pixels image.Image) []byte {
	var encoded bytes.Buffer
	testutil.PanicOnError(png.Encode(&encoded, pixels))
	return encoded.Bytes()
}

func generateNoise(width, height int) image.Image {
	pixels := image.NewGray(image.Rect(0, 0, width, height))
	_, _ = rand.NewChaCha8([32]byte{}).Read(pixels.Pix) // It never fails.
	return pixels
}

const exifHeader = "Exif\x00\x00"

// encodeExif returns an orientation, followed by a text that stands for a location.
func encodeExif(orientation byte) []byte {
	return slices.Concat([]byte("MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00"),
		[]byte{orientation}, make([]byte, 6), []byte("4 Elm Street"))
}

// encodeWebP returns a lossless image of 2 by 1 pixels with exif, whose length must be even.
func encodeWebP(exif []byte) []byte {
	encodeChunk := func(id string, data []byte) []byte {
		return append(binary.LittleEndian.AppendUint32([]byte(id), uint32(len(data))), data...)
	}
	return encodeChunk("RIFF", slices.Concat([]byte("WEBP"), encodeChunk("VP8X", []byte{8, 0, 0, 0, 1, 0, 0, 0, 0, 0}),
		encodeChunk("VP8L", []byte("\x2f\x01\x00\x00\x00\x07\x10\x11\x11\x88\x88\xfe\x07\x00")), encodeChunk("EXIF", exif)))
}

func addExif(encoded []byte, orientation byte) []byte {
	exif := slices.Concat([]byte(exifHeader), encodeExif(orientation))
	return slices.Concat(encoded[:2], []byte{0xff, 0xe1, 0, byte(len(exif) + 2)}, exif, encoded[2:])
}

func TestPrepareAppliesTheOrientationAndRemovesTheMetadata(t *testing.T) {
	stored := image.NewGray(image.Rect(0, 0, 64, 32))
	draw.Draw(stored, image.Rect(0, 0, 16, 8), image.White, image.Point{}, draw.Src)
	// Exif names the sides at which a viewer shows the first row and the first column. This is their corner, as a placeholder's pixel.
	for orientation, expectedIndex := range map[byte]int{0: 0, 1: 0, 2: 3, 3: 15, 4: 12, 5: 0, 6: 3, 7: 15, 8: 12, 9: 0} {
		file := testutil.RequireValue(photo.Prepare(addExif(encodeJPEG(stored), orientation)))[0]
		expectedSize := image.Pt(64, 32)
		if orientation >= 5 && orientation <= 8 {
			expectedSize = image.Pt(32, 64)
		}
		if index := slices.Index(file.Placeholder, slices.Max(file.Placeholder)) / 3; index != expectedIndex {
			t.Errorf("orientation %d: the white pixel has the index %d, expected %d", orientation, index, expectedIndex)
		}
		for _, encoded := range [][]byte{file.Data, file.Preview} {
			decoded := testutil.RequireValue(jpeg.Decode(bytes.NewReader(encoded)))
			corner, _, _, _ := decoded.At(expectedIndex%4/3*(expectedSize.X-1), expectedIndex/12*(expectedSize.Y-1)).RGBA()
			if err := media.CheckRendition(franking.MediaJPEG, encoded); err != nil || bytes.Contains(encoded, []byte("Elm")) ||
				decoded.Bounds().Max != expectedSize || corner < 0xf000 {
				t.Errorf("orientation %d: a rendition has the size %v, the corner %#x and the error %v", orientation, decoded.Bounds().Max, corner, err)
			}
		}
	}
}

func TestPrepareFitsAnyImageInTheTargets(t *testing.T) {
	webp := testutil.RequireValue(base64.StdEncoding.DecodeString("UklGRhoAAABXRUJQVlA4TA0AAAAvAAAAEAcQERGIiP4HAA=="))
	for name, encoded := range map[string][]byte{
		"noise": encodeJPEG(generateNoise(900, 700)), "one row": encodePNG(generateNoise(5000, 1)), "one pixel": webp,
	} {
		file := testutil.RequireValue(photo.Prepare(encoded))[0]
		err := errors.Join(media.CheckRendition(franking.MediaJPEG, file.Data), media.CheckRendition(franking.MediaJPEG, file.Preview))
		if err != nil || len(file.Data) > client.TargetPhotoSize || len(file.Preview) > client.TargetPreviewSize ||
			len(file.Placeholder) != client.PlaceholderSize || name == "noise" && len(file.Data) < client.TargetPhotoSize*9/10 {
			t.Errorf("%s: the sizes are %d, %d and %d, and the error is %v", name, len(file.Data), len(file.Preview), len(file.Placeholder), err)
		}
	}
}

func TestPrepareDetailedUsesMoreBytes(t *testing.T) {
	size := len(testutil.RequireValue(photo.PrepareDetailed(encodeJPEG(generateNoise(700, 600))))[0].Data)
	if size <= client.TargetPhotoSize || size > client.DetailedPhotoSize {
		t.Errorf("the size is %d, expected %d to %d", size, client.TargetPhotoSize+1, client.DetailedPhotoSize)
	}
}

func TestPrepareKeepsTheWhiteOfALossyWebP(t *testing.T) {
	white := testutil.RequireValue(base64.StdEncoding.DecodeString("UklGRiQAAABXRUJQVlA4IBgAAAAwAQCdASoIAAgAAUAmJaQAA3AA/vz0AAA="))
	if file := testutil.RequireValue(photo.Prepare(white))[0]; slices.Min(file.Placeholder) < 253 {
		t.Errorf("the placeholder is %v, expected white", file.Placeholder)
	}
}

// A transparent pixel keeps its color in a PNG, which may be what its author has erased.
func TestPrepareShowsTransparentPixelsAsWhite(t *testing.T) {
	erased := image.NewNRGBA(image.Rect(0, 0, 8, 8))
	erased.SetNRGBA(0, 0, color.NRGBA{R: 255})
	if file := testutil.RequireValue(photo.Prepare(encodePNG(erased)))[0]; slices.Min(file.Placeholder) != 255 {
		t.Errorf("the placeholder is %v, expected white", file.Placeholder)
	}
}

func TestPrepareJudgesTheTypeByContent(t *testing.T) {
	bomb, valid := encodePNG(generateNoise(1, 1)), encodeJPEG(generateNoise(64, 64))
	tooTall := encodePNG(generateNoise(1, 40_000))
	copy(bomb[16:], "\x00\x01\x00\x00\x00\x01\x00\x00")
	binary.BigEndian.PutUint32(bomb[29:], crc32.ChecksumIEEE(bomb[12:29]))
	for encoded, expected := range map[string]error{
		"":                             photo.ErrNotPhoto,
		"%PDF-1.7":                     photo.ErrNotPhoto,
		"GIF89a\x01\x00\x01\x00":       photo.ErrNotPhoto,
		"\x00\x00\x00\x18ftypmp42":     photo.ErrNotPhoto,
		"\x00\x00\x00\x18ftypheic\x00": photo.ErrUnsupportedFormat,
		"\x00\x00\x00\x1cftypavif":     photo.ErrUnsupportedFormat,
		"II*\x00\x08":                  photo.ErrUnsupportedFormat,
		string(tooTall):                client.ErrFileTooLarge,
		string(bomb):                   client.ErrFileTooLarge,
		string(valid[:10]):             client.ErrInvalidArgument,
		string(valid[:len(valid)/2]):   client.ErrInvalidArgument,
	} {
		if _, err := photo.Prepare([]byte(encoded)); !errors.Is(err, expected) {
			t.Errorf("the error for %.16q is %v, expected %v", encoded, err, expected)
		}
	}
}

func TestWebAppLinksNoImageDecoder(t *testing.T) {
	list := exec.Command("go", "list", "-deps", "hushmarket.example/hush/cmd/hush-worker")
	list.Env = append(list.Environ(), "GOOS=js", "GOARCH=wasm", "GOFLAGS=") // The race detector does not support that target.
	packages := strings.Fields(string(testutil.RequireValue(list.Output())))
	if !slices.Contains(packages, "hushmarket.example/hush/client") || slices.Contains(packages, "image/jpeg") {
		t.Fatalf("the dependencies are %q, expected the client and no image/jpeg", packages)
	}
}

func FuzzPrepare(f *testing.F) {
	f.Add(addExif(encodeJPEG(generateNoise(9, 5)), 6))
	f.Add(encodePNG(generateNoise(3, 4)))
	f.Add([]byte("RIFF\x1a\x00\x00\x00WEBPVP8L\x0d\x00\x00\x00\x2f\x00\x00\x00\x10\x07\x10\x11\x11\x88\x88\xfe\x07\x00"))
	f.Add(encodeWebP(encodeExif(6)))
	f.Add([]byte("\x00\x00\x00\x18ftypheic"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if config, _, err := image.DecodeConfig(bytes.NewReader(encoded)); err == nil && config.Width*config.Height > 1<<14 {
			t.Skip("a large image takes seconds")
		}
		files, _ := photo.Prepare(encoded)
		for _, file := range files {
			for _, rendition := range [][]byte{file.Data, file.Preview} {
				testutil.RequireNoError(t, media.CheckRendition(franking.MediaJPEG, rendition))
			}
		}
	})
}

func TestPrepareRotatesAWebP(t *testing.T) {
	for _, header := range []string{"", exifHeader} {
		file := testutil.RequireValue(photo.Prepare(encodeWebP(append([]byte(header), encodeExif(6)...))))[0]
		if parsed := testutil.RequireValue(media.ParseJPEG(file.Data)); parsed.Width != 1 || parsed.Height != 2 {
			t.Errorf("header %q: the photo has %d by %d pixels, expected 1 by 2", header, parsed.Width, parsed.Height)
		}
	}
}

func TestPrepareKeepsAScrollingScreenshotLegible(t *testing.T) {
	const width, height, partCount, overlap = 60, 5000, 3, 6
	// An upright image becomes brighter from its top. The orientations 3 and 8 store its last row first, and 6 and 8 its rows as columns.
	for _, orientation := range []byte{1, 3, 6, 8} {
		isTransposed, isReversed := orientation >= 5, orientation == 3 || orientation == 8
		stored := image.NewGray(image.Rect(0, 0, width, height))
		if isTransposed {
			stored = image.NewGray(image.Rect(0, 0, height, width))
		}
		for index := range stored.Pix {
			row := index / width
			if isTransposed {
				row = index % height
			}
			if stored.Pix[index] = byte(row * 256 / height); isReversed {
				stored.Pix[index] ^= 0xff
			}
		}
		parts, firstRow := testutil.RequireValue(photo.Prepare(addExif(encodeJPEG(stored), orientation))), 0
		for index, part := range parts {
			decoded := testutil.RequireValue(jpeg.Decode(bytes.NewReader(part.Data)))
			brightness, _, _, _ := decoded.At(0, 0).RGBA()
			if difference := int(brightness>>8) - firstRow*256/height; decoded.Bounds().Dx() != width || max(difference, -difference) > 4 {
				t.Errorf("orientation %d: part %d has the size %v and the brightness %#x", orientation, index, decoded.Bounds().Max, brightness)
			}
			firstRow += decoded.Bounds().Dy() - overlap
		}
		if len(parts) != partCount || firstRow+overlap != height {
			t.Errorf("orientation %d: %d parts have %d rows, expected %d and %d", orientation, len(parts), firstRow+overlap, partCount, height)
		}
	}
}
