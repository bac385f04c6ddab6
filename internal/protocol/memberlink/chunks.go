package memberlink

import "time"

// The limits of the upload class on a member link. docs/attachments.md describes its permits and fragments.
const (
	// MaxPermittedChunks bounds one permit. It covers a photo.
	MaxPermittedChunks = 12
	// MaxChunkLead is how long the entry holds a submission of chunks for its round.
	MaxChunkLead = 2 * time.Minute
	// MaxPendingChunkSubmissions bounds those that it holds for one member.
	MaxPendingChunkSubmissions = 8
)
