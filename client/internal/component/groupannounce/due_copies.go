package groupannounce

import (
	"crypto/sha256"

	"hushmarket.example/hush/client/internal/schema"
)

// CountDueCopies returns the number of this member's pins whose text some member lacks, and that SendCopies has yet to queue.
func (p *Pins) CountDueCopies(conversation *schema.Conversation) (count int) {
	for _, pin := range p.listOwnPins(conversation) {
		if p.loadRecord(conversation, pin).SentDigest == [sha256.Size]byte{} {
			count++
		}
	}
	return count
}
