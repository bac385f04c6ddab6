package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/png"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

// encodePNGWithChunks takes the name and the data of each chunk that follows the header.
func encodePNGWithChunks(chunks ...string) []byte {
	const headerEndOffset = 33
	var encoded bytes.Buffer
	testutil.PanicOnError(png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 8, 8))))
	var inserted []byte
	for _, chunk := range chunks {
		inserted = append(binary.BigEndian.AppendUint32(inserted, uint32(len(chunk)-4)), chunk...)
		inserted = binary.BigEndian.AppendUint32(inserted, crc32.ChecksumIEEE([]byte(chunk)))
	}
	return slices.Insert(encoded.Bytes(), headerEndOffset, inserted...)
}

func encodeWebPHeader(flags byte) []byte {
	return slices.Concat([]byte("RIFF\x16\x00\x00\x00WEBPVP8X\x0a\x00\x00\x00"), []byte{flags}, make([]byte, 9))
}

const twoFrameControl = "acTL\x00\x00\x00\x02\x00\x00\x00\x00"

func TestNoFrameIsDroppedAndNoLocationPassesUnasked(t *testing.T) {
	for name, test := range map[string]struct {
		encoded  []byte
		expected error
	}{
		"animated PNG":            {encodePNGWithChunks(twoFrameControl), ErrNotPhoto},
		"animated PNG with Exif":  {encodePNGWithChunks(twoFrameControl, "eXIfGPS"), ErrAnimationMetadata},
		"PNG with one frame":      {encodePNGWithChunks("acTL\x00\x00\x00\x01\x00\x00\x00\x00", "eXIfGPS"), nil},
		"animated WebP":           {encodeWebPHeader(0x02), ErrNotPhoto},
		"animated WebP with Exif": {encodeWebPHeader(0x0a), ErrAnimationMetadata},
		"little-endian BigTIFF":   {[]byte("II+\x00\x08\x00\x00\x00"), ErrUnsupportedFormat},
		"big-endian BigTIFF":      {[]byte("MM\x00+\x00\x08\x00\x00"), ErrUnsupportedFormat},
		"GIF":                     {[]byte("GIF89a"), ErrNotPhoto},
		"GIF with a position":     {[]byte("GIF89aXMP DataXMP<exif:GPSLatitude>"), ErrMovieLocation},
		"video":                   {[]byte("\x00\x00\x00\x18ftypmp42"), ErrNotPhoto},
		"video from Android":      {[]byte("\x00\x00\x00\x18ftypmp42\xa9xyz\x00\x12"), ErrMovieLocation},
		"video from an iPhone":    {[]byte("\x00\x00\x00\x14ftypqt  com.apple.quicktime.location.ISO6709"), ErrMovieLocation},
		"text about a position":   {[]byte("GPSLatitude"), ErrNotPhoto},
		"Olympus raw":             {[]byte("IIRO\x08\x00\x00\x00"), ErrUnsupportedFormat},
		"Panasonic raw":           {[]byte("IIU\x00\x18\x00\x00\x00"), ErrUnsupportedFormat},
		"Fujifilm raw":            {[]byte("FUJIFILMCCD-RAW "), ErrUnsupportedFormat},
	} {
		if _, err := Prepare(test.encoded); !errors.Is(err, test.expected) {
			t.Errorf("Prepare of a %s returned %v, expected %v", name, err, test.expected)
		}
	}
}

func FuzzInspectAnimation(f *testing.F) {
	f.Add(encodePNGWithChunks(twoFrameControl, "eXIfGPS"))
	f.Add(encodeWebPHeader(0x02))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if isAnimated, _ := inspectAnimation(encoded); isAnimated && !bytes.Contains(encoded, []byte("acTL")) &&
			!bytes.Contains(encoded, []byte("VP8X")) {
			t.Error("inspectAnimation found an animation without an acTL or a VP8X chunk")
		}
	})
}
