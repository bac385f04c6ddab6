package photo

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const pngSignature = "\x89PNG\r\n\x1a\n"

// pixelChunkNames has the PNG chunks that describe only pixels and frames.
var pixelChunkNames = []string{
	"IHDR", "PLTE", "IDAT", "IEND", "tRNS", "gAMA", "cHRM", "sRGB", "sBIT", "bKGD", "pHYs", "acTL", "fcTL", "fdAT",
}

// inspectAnimation reports whether encoded is a PNG or a WebP with several frames, and if so, whether it has metadata.
func inspectAnimation(encoded []byte) (isAnimated, hasMetadata bool) {
	const flagsOffset, animationFlag, exifFlag, xmpFlag = 20, 0x02, 0x08, 0x04
	if len(encoded) > flagsOffset && string(encoded[:4]) == "RIFF" && string(encoded[8:16]) == "WEBPVP8X" {
		return encoded[flagsOffset]&animationFlag != 0, encoded[flagsOffset]&(exifFlag|xmpFlag) != 0
	}
	const framingSize = 12 // A chunk has a length and a name before its data, and a checksum after it.
	chunks, isPNG := bytes.CutPrefix(encoded, []byte(pngSignature))
	for isPNG && len(chunks) >= framingSize && uint64(binary.BigEndian.Uint32(chunks)) <= uint64(len(chunks)-framingSize) {
		size, name := int(binary.BigEndian.Uint32(chunks)), string(chunks[4:8])
		isAnimated = isAnimated || name == "acTL" && binary.BigEndian.Uint32(chunks[8:]) > 1
		hasMetadata = hasMetadata || !slices.Contains(pixelChunkNames, name)
		chunks = chunks[framingSize+size:]
	}
	return isAnimated, hasMetadata || len(chunks) > 0
}
