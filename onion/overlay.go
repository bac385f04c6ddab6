package onion

import (
	"crypto/subtle"

	"hushmarket.example/hush/internal/crypto/symmetric"
)

// A member can compute the ciphertext of a reply's padding from its keys and the reply's start. So a write slot's reply and a page can
// share bytes, if at most one of them uses those: the entry XORs what follows the short reply onto the end of the page.

// CanOverlayReply reports whether a page that lacks one record has room for what follows a short reply of l.
func (l Layout) CanOverlayReply(page Layout) bool {
	return l.ReplySize()-l.ShortReplySize() <= page.recordSize() && l.ReplySize() <= page.ReplySize()
}

// OverlayReply is the entry's step. It XORs the bytes of reply after shortSize onto the end of page, which must not be shorter than reply.
func OverlayReply(page, reply []byte, shortSize int) (shortReply []byte) {
	shared := page[len(page)-(len(reply)-shortSize):]
	subtle.XORBytes(shared, shared, reply[shortSize:])
	return reply[:shortSize:shortSize]
}

// SeparateReply reverses OverlayReply: it restores page in place, and returns the whole reply. shortReply must have ShortReplySize
// bytes, and page at least ReplySize. If both used the shared bytes, neither is authentic. The work is the same for any content.
func (l Layout) SeparateReply(replyKeys, pageKeys ReplyKeys, shortReply, page []byte) (reply []byte) {
	reply = encryptPadding(replyKeys, shortReply, l.ReplySize())
	replyEnd := reply[len(shortReply):]
	sharedOffset := len(page) - len(replyEnd)
	shared, pagePadding := page[sharedOffset:], encryptPadding(pageKeys, page, len(page))[sharedOffset:]

	var header [2]byte // The result's kind and item count.
	subtle.XORBytes(header[:], shortReply[symmetric.Overhead:][:len(header)], reply[symmetric.Overhead:])
	if ResultKind(header[0]) == ResultRecords && header[1] > 0 {
		subtle.XORBytes(replyEnd, shared, pagePadding)
	}
	subtle.XORBytes(shared, shared, replyEnd)
	copy(reply, shortReply)
	return reply
}

// encryptPadding returns the reply of size bytes, as the member receives it, that has the IV of start and a plaintext of zeros.
func encryptPadding(keys ReplyKeys, start []byte, size int) []byte {
	reply := make([]byte, size)
	for _, key := range keys[:HopCount-1] {
		applyStreamLayer(key, reply)
	}
	var iv [symmetric.Overhead]byte
	subtle.XORBytes(iv[:], start[:len(iv)], reply)
	symmetric.XORKeyStream([16]byte(keys[HopCount-1][:16]), iv, reply[symmetric.Overhead:])
	return reply
}
