// Package qrpath draws the QR code of a link for the pages.
package qrpath

import (
	"fmt"
	"slices"
	"strings"

	"rsc.io/qr/coding"
)

// Code is a QR code of Size by Size modules.
type Code struct {
	Size int `json:"size"`
	// Path is an SVG path of the dark modules.
	Path string `json:"path"`
}

// Encode fails only for a link that is too long.
func Encode(link string) (Code, error) {
	code, err := buildQRCode(link)
	if err != nil {
		return Code{}, err
	}
	var path strings.Builder
	for y := range code.Size {
		for x := range code.Size {
			if code.Black(x, y) {
				fmt.Fprintf(&path, "M%d %dh1v1h-1z", x, y)
			}
		}
	}
	return Code{code.Size, path.String()}, nil
}

// buildQRCode puts the codes, which follow any "#", in upper case. That allows the denser alphanumeric mode, which a URL does not.
func buildQRCode(link string) (*coding.Code, error) {
	index := strings.IndexByte(link, '#') + 1
	segments := []coding.Encoding{coding.Alpha(strings.ToUpper(link[index:]))}
	if index > 0 {
		segments = slices.Insert(segments, 0, coding.Encoding(coding.String(link[:index])))
	}
	for version := coding.Version(coding.MinVersion); version <= coding.MaxVersion; version++ {
		bitCount := 0
		for _, segment := range segments {
			bitCount += segment.Bits(version)
		}
		if bitCount <= 8*version.DataBytes(coding.L) {
			plan, err := coding.NewPlan(version, coding.L, 0)
			if err != nil {
				return nil, err
			}
			return plan.Encode(segments...)
		}
	}
	return nil, fmt.Errorf("a link of %d bytes exceeds a QR code", len(link))
}
