package photo

import (
	"bytes"
	"image"
	"image/jpeg"
	"os"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestPrepareAcceptsAJPEGWithoutItsEndMarker(t *testing.T) {
	var encoded bytes.Buffer
	testutil.PanicOnError(jpeg.Encode(&encoded, image.NewGray(image.Rect(0, 0, 64, 64)), nil))
	_, err := Prepare(encoded.Bytes()[:encoded.Len()-2])
	testutil.RequireNoError(t, err)
	if _, err := Prepare(encoded.Bytes()[:encoded.Len()-30]); err == nil {
		t.Error("Prepare accepted a JPEG without its last rows, expected an error")
	}
}

// ImageMagick wrote the file: convert -size 16x32 gradient:red-blue -strip -sampling-factor 1x4.
func TestPrepareAcceptsAJPEGWithAnUnusualSampling(t *testing.T) {
	_, err := Prepare(testutil.RequireValue(os.ReadFile("testdata/sampled_1x4.jpg")))
	testutil.ExpectFailure(t, "the commands refuse a JPEG with an unusual sampling", err)
}
