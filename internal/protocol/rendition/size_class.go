package rendition

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/onion"
)

// sizeClasses are the slot counts that the entry sees. The second holds a photo and its
// preview, and the last a rendition of MaxSize and its preview. Every client must use the same numbers.
var sizeClasses = []int{2, 12, 36, 96, 288}

// MaxCoverSlotCount is the size class of the largest cover upload.
const MaxCoverSlotCount = 36

// coverSlotCounts holds equally likely sizes of a cover upload. Larger ones would cost too much of a phone's data.
var coverSlotCounts = [...]int{2, 2, 2, 12, 12, 12, 12, 12, 12, 12, 12, 12, 12, 12, 12, MaxCoverSlotCount}

// ListUploadSlots returns the operations of one upload: the chunks of renditions, and then no-ops up to a size class.
func ListUploadSlots(renditions ...*Sealed) (operations []onion.Operation, _ error) {
	for _, sealed := range renditions {
		operations = append(operations, sealed.Operations...)
	}
	index, _ := slices.BinarySearch(sizeClasses, len(operations))
	if index == len(sizeClasses) {
		return nil, fmt.Errorf("the upload has %d chunks, the limit is %d", len(operations), sizeClasses[index-1])
	}
	return append(operations, make([]onion.Operation, sizeClasses[index]-len(operations))...), nil
}

// CountUploadSlots returns the number of operations that ListUploadSlots returns for valid renditions of the given sizes.
func CountUploadSlots(sizes ...int) int {
	chunkCount := 0
	for _, size := range sizes {
		chunkCount += countUnits(size, onion.ChunkSize)
	}
	index, _ := slices.BinarySearch(sizeClasses, chunkCount)
	return sizeClasses[min(index, len(sizeClasses)-1)]
}

// ListCoverSlots returns the operations of a cover upload, which store nothing. random must be uniform.
func ListCoverSlots(random uint64) []onion.Operation {
	return make([]onion.Operation, coverSlotCounts[random%uint64(len(coverSlotCounts))])
}
