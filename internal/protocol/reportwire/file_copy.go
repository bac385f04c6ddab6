package reportwire

import (
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/rendition"
)

// labelFileCopy carries the format version.
const labelFileCopy = "hush/v1/report-file-copy\x00"

// DeriveCopySeed returns the seed under which the reporter uploads its copy of each rendition of the reported file.
//
// A filing names its copy by the answer secret alone. So it has no field that a text's filing lacks, all attempts name
// one copy, and no filing can direct moderation to the original chunks, whose reads would show the exit what was reported.
func (s AnswerSecret) DeriveCopySeed() rendition.Seed {
	return symmetric.ComputeMAC(s[:], []byte(labelFileCopy))
}
