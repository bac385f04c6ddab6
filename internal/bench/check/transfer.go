package check

import "hushmarket.example/hush/internal/bench/history"

// renditionKey names a message's preview or file by the kind of its download.
type renditionKey struct {
	message uint64
	kind    string
}

type transferKey struct {
	renditionKey
	member int
}

// transferState follows the photos of one file.
type transferState struct {
	awaitsDownloads bool
	// unfinishedCounts can exceed 1, because a restored profile reads a message again.
	unfinishedCounts map[transferKey]int
	uploadedHashes   map[renditionKey]string
}

func (c *Checker) addTransfer(event history.Event) {
	state, key := &c.transfers, transferKey{renditionKey{event.Message, event.Kind}, event.Member}
	if event.State == history.StageStarted {
		state.unfinishedCounts[key]++
		return
	}
	if state.unfinishedCounts[key]--; state.unfinishedCounts[key] <= 0 {
		delete(state.unfinishedCounts, key)
	}
	if event.Kind == history.TransferUpload {
		state.uploadedHashes[renditionKey{event.Message, history.TransferPreview}] = event.PreviewHash
		state.uploadedHashes[renditionKey{event.Message, history.TransferPhoto}] = event.Hash
	} else if hash, isUploaded := state.uploadedHashes[key.renditionKey]; !isUploaded || hash != event.Hash {
		c.addViolation("wrong_file", "the %s of message %d by member %d differs from the upload", event.Kind, event.Message, event.Member)
	}
}

func (c *Checker) finishTransfers() {
	for key, count := range c.transfers.unfinishedCounts {
		if key.kind == history.TransferUpload || c.transfers.awaitsDownloads {
			c.addViolations("unfinished_transfer", count, "the %s of message %d by member %d never ended", key.kind, key.message, key.member)
		}
	}
}
