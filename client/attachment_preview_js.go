package client

import "fmt"

// derivePreview fails, because a decoder would enlarge the web app. Its page uses the browser's.
func derivePreview([]byte) (preview, placeholder []byte, _ error) {
	return nil, nil, fmt.Errorf("%w: with GOOS=js, forward a photo through SendFile", ErrNotAllowed)
}
