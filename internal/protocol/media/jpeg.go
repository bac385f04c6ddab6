package media

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// The markers of ITU-T T.81, table B.1, that a photo may have.
const (
	markerBaselineFrame    = 0xc0
	markerProgressiveFrame = 0xc2
	markerHuffmanTables    = 0xc4
	markerFirstRestart     = 0xd0
	markerLastRestart      = 0xd7
	markerStart            = 0xd8
	markerEnd              = 0xd9
	markerScan             = 0xda
	markerQuantization     = 0xdb
	markerRestartInterval  = 0xdd
	markerFirstApplication = 0xe0
	markerLastApplication  = 0xef
	markerComment          = 0xfe
)

// maxScanCount bounds the decoder's passes over the pixels. Encoders write up to 10.
const maxScanCount = 32

// JPEG is the result of ParseJPEG.
type JPEG struct {
	Width, Height int
	// Stripped is the file without its application segments, its comments and whatever follows its end marker.
	Stripped []byte
}

// ParseJPEG accepts a complete file with one frame of at most MaxPhotoSide by MaxPhotoSide pixels.
func ParseJPEG(encoded []byte) (JPEG, error) {
	rest, hasStart := bytes.CutPrefix(encoded, []byte{0xff, markerStart})
	if !hasStart {
		return JPEG{}, fmt.Errorf("%w: the file is not a JPEG", ErrInvalid)
	}
	photo, scanCount := JPEG{Stripped: append(make([]byte, 0, len(encoded)), 0xff, markerStart)}, 0
	for !bytes.HasPrefix(rest, []byte{0xff, markerEnd}) || scanCount == 0 {
		size := 0
		if len(rest) >= 4 && rest[0] == 0xff {
			size = 2 + int(binary.BigEndian.Uint16(rest[2:]))
		}
		if size < 4 || size > len(rest) {
			return JPEG{}, fmt.Errorf("%w: the JPEG is truncated or malformed at offset %d", ErrInvalid, len(encoded)-len(rest))
		}
		switch marker := rest[1]; {
		case marker >= markerFirstApplication && marker <= markerLastApplication, marker == markerComment:
			rest = rest[size:]
			continue
		case marker >= markerBaselineFrame && marker <= markerProgressiveFrame && photo.Width == 0 && size >= 10:
			photo.Height, photo.Width = int(binary.BigEndian.Uint16(rest[5:])), int(binary.BigEndian.Uint16(rest[7:]))
			if min(photo.Width, photo.Height) == 0 || max(photo.Width, photo.Height) > MaxPhotoSide {
				return JPEG{}, fmt.Errorf("%w: the JPEG has %d by %d pixels, expected 1 to %d on each side",
					ErrInvalid, photo.Width, photo.Height, MaxPhotoSide)
			}
		case marker == markerScan && photo.Width != 0 && scanCount < maxScanCount:
			scanCount++
			size += measureScan(rest[size:])
		case marker != markerHuffmanTables && marker != markerQuantization && marker != markerRestartInterval:
			return JPEG{}, fmt.Errorf("%w: the JPEG has the unexpected marker %#x at offset %d", ErrInvalid, marker, len(encoded)-len(rest))
		}
		photo.Stripped, rest = append(photo.Stripped, rest[:size]...), rest[size:]
	}
	photo.Stripped = append(photo.Stripped, 0xff, markerEnd)
	return photo, nil
}

// measureScan returns the size of the entropy-coded data that starts data.
func measureScan(data []byte) int {
	for index := 0; index+1 < len(data); index++ {
		if next := data[index+1]; data[index] == 0xff && next != 0 && (next < markerFirstRestart || next > markerLastRestart) {
			return index
		}
	}
	return len(data)
}
