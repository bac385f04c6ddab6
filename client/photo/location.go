package photo

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
)

// moviePattern matches the signatures of GIF, MP4, QuickTime and Matroska, in hexadecimal.
var moviePattern = regexp.MustCompile(fmt.Sprintf("^(%x|.{8}(%x|%x|%x|%x)|1a45dfa3)", "GIF8", "ftyp", "moov", "mdat", "wide"))

// locationMarkers name a position in XMP, in the boxes of Android, 3GPP and Apple, and in a tag of Matroska.
var locationMarkers = []string{"GPSLatitude", "\xa9xyz\x00", "loci\x00\x00\x00\x00", "quicktime.location", "LOCATION"}

// hasMovieLocation reports whether encoded is an animation or a video whose metadata has a position.
func hasMovieLocation(encoded []byte) bool {
	return moviePattern.MatchString(fmt.Sprintf("%.8x", encoded)) &&
		slices.ContainsFunc(locationMarkers, func(marker string) bool { return bytes.Contains(encoded, []byte(marker)) })
}
