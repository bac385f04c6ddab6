//go:build !js

package client

import (
	"bytes"
	"fmt"
	"image/jpeg"

	"hushmarket.example/hush/client/internal/raster"
)

// derivePreview takes a photo that has passed media.CheckRendition, which bounds the work of its decoder.
func derivePreview(photo []byte) (preview, placeholder []byte, _ error) {
	decoded, err := jpeg.Decode(bytes.NewReader(photo))
	if err != nil {
		return nil, nil, fmt.Errorf("%w: decode the photo: %w", ErrInvalidFile, err)
	}
	preview, placeholder = raster.DerivePreview(decoded)
	return preview, placeholder, nil
}
