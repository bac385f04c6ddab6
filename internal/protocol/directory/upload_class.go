package directory

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// ChunkLifetime is how long after its upload round a chunk can be read. It covers a message that is sent a day later.
const ChunkLifetime = MessageLifetime + 2*24*time.Hour

// ParseUploadClass applies the defaults to parameters, which may be nil. The bounds keep moderation from refusing
// a file of the largest size, from filling the chunk store, and from removing the cover or inflating it.
func (n *Network) ParseUploadClass(parameters *hushpb.UploadParameters) (Class, error) {
	dailyMegabytes := cmp.Or(parameters.GetMegabytesPerDay(), 10)
	burstMegabytes := cmp.Or(parameters.GetBurstMegabytes(), 50)
	coverCount := cmp.Or(parameters.GetCoverUploadsPerDay(), 2)
	if err := checkLimits([]parameterLimit{
		{"megabytes_per_day", uint64(dailyMegabytes), 5, 100},
		{"burst_megabytes", uint64(burstMegabytes), 5, 500},
		{"cover_uploads_per_day", uint64(coverCount), 1, 8},
	}); err != nil {
		return Class{}, fmt.Errorf("upload class: %w", err)
	}
	layout := n.OnionLayout
	layout.Class = onion.ClassUpload
	countChunks := func(megabytes uint32) int { return int(megabytes) * 1_000_000 / onion.ChunkSize }
	return Class{
		Layout:        layout,
		MaxRoundSlots: maxUploadRoundSlots,
		BurstSlots:    countChunks(burstMegabytes),
		SlotInterval:  24 * time.Hour / time.Duration(countChunks(dailyMegabytes)),
		CoverInterval: 24 * time.Hour / time.Duration(coverCount),
	}, nil
}

// maxUploadRoundSlots keeps a LaneSubmission within maxLaneSubmissionSize.
const maxUploadRoundSlots = 6

// parseClasses returns the classes other than onion.ClassWrite.
func (n *Network) parseClasses(read *hushpb.ClassParameters, upload *hushpb.UploadParameters) (classes [onion.ClassCount]Class, _ error) {
	var readError, uploadError error
	classes[onion.ClassRead], readError = n.ParseReadClass(read)
	classes[onion.ClassUpload], uploadError = n.ParseUploadClass(upload)
	return classes, errors.Join(readError, uploadError)
}
