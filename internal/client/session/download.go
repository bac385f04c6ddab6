package session

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// maxDownloadCount bounds the concurrent calls of Session.DownloadRendition.
const maxDownloadCount = 256

// ErrFileUnavailable means that the chunk store lacks a chunk: it has expired, is lost, or was never uploaded.
var ErrFileUnavailable = errors.New("the servers do not have the file")

// Download describes the transfer of one rendition.
type Download struct {
	// Assembly may hold the pages of an earlier attempt. The caller must not use it until the download returns.
	Assembly *rendition.Assembly
	// MessageRound is the round that stored the file's message. Only an answer as of that round shows that a chunk is absent.
	MessageRound uint64
	// Priority orders the downloads: the highest gets the idle slots first, and then the oldest. Above 0, it has a preview's turns.
	Priority int
	// SavePages, if set, gets the new pages, on the goroutine of the download. An error ends the download.
	SavePages func(pages []rendition.Page, missingByteCount int) error
}

// DownloadRendition fetches the missing pages in random order, and returns the plaintext once it matches its digest. It uses only
// the read slots that the Handler leaves idle, so it changes no traffic (I10), and makes no progress while the session is offline.
// It serves programs without a profile, such as benchmarks: package client schedules its own reads, and leaves it their share.
// Among its errors are ErrFileUnavailable and rendition.ErrDigestMismatch.
func (s *Session) DownloadRendition(ctx context.Context, download Download) ([]byte, error) {
	table, active := &s.downloads, &activeDownload{Download: download}
	if err := table.addDownload(active); err != nil {
		return nil, err
	}
	defer table.removeDownload(active)
	for {
		changed := active.changed.Changed()
		table.mutex.Lock()
		pages, missingByteCount, err := active.newPages, download.Assembly.CountMissingBytes(), active.failure
		active.newPages = nil
		table.mutex.Unlock()
		if len(pages) > 0 && download.SavePages != nil {
			err = errors.Join(err, download.SavePages(pages, missingByteCount))
		}
		if err != nil {
			return nil, err
		} else if missingByteCount == 0 {
			table.removeDownload(active)
			return download.Assembly.OpenRendition()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// activeDownload is guarded by downloadTable.mutex.
type activeDownload struct {
	Download
	changed notify.Signal
	// queue holds the block indexes of the pages to request, and pendingCount counts the requests without an outcome.
	queue        []int
	pendingCount int
	newPages     []rendition.Page
	failure      error
}

type pageRequest struct {
	download   *activeDownload
	blockIndex int
}

// roundRequests follow the Handler's own handlerCount read slots of a round.
type roundRequests struct {
	handlerCount int
	requests     []pageRequest
}

// downloadTable assigns idle read slots to downloads.
type downloadTable struct {
	mutex sync.Mutex
	// downloads is in the order in which they get slots.
	downloads []*activeDownload
	rounds    map[uint64]roundRequests
}

func (t *downloadTable) addDownload(added *activeDownload) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.downloads) == maxDownloadCount {
		return fmt.Errorf("%d downloads are running, which is the limit", maxDownloadCount)
	}
	index := slices.IndexFunc(t.downloads, func(other *activeDownload) bool { return other.Priority < added.Priority })
	if index < 0 {
		index = len(t.downloads)
	}
	t.downloads = slices.Insert(t.downloads, index, added)
	return nil
}

func (t *downloadTable) removeDownload(removed *activeDownload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.downloads = slices.DeleteFunc(t.downloads, func(other *activeDownload) bool { return other == removed })
	removed.failure = context.Canceled // Its pending results must not reach the Assembly.
}

// describeDownloads sets the fields of offer that let the Handler leave a share of the read slots idle.
func (t *downloadTable) describeDownloads(offer *Offer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, next := range t.downloads {
		if next.failure == nil && (len(next.queue) > 0 || next.pendingCount == 0 && next.Assembly.CountMissingBytes() > 0) {
			offer.HasDownload, offer.HasUrgentDownload = true, next.Priority > 0
			return
		}
	}
}

// fillIdleSlots returns reads, followed by requests for pages.
func (t *downloadTable) fillIdleSlots(offer Offer, reads []Slot) []Slot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	filled, slotCount := roundRequests{handlerCount: len(reads)}, offer.SlotCounts[onion.ClassRead]
	for _, next := range t.downloads {
		if len(reads) >= slotCount || next.failure != nil {
			continue
		}
		if len(next.queue)+next.pendingCount == 0 {
			next.queue = next.Assembly.ListMissingPages(offer.Keys.GetLayout(onion.ClassRead).CountPageBlocks())
			rand.Shuffle(len(next.queue), func(i, j int) { next.queue[i], next.queue[j] = next.queue[j], next.queue[i] })
		}
		for ; len(reads) < slotCount && len(next.queue) > 0; next.queue = next.queue[1:] {
			reads = append(slices.Clip(reads), Slot{Operation: next.Assembly.BuildRead(next.queue[0])})
			filled.requests = append(filled.requests, pageRequest{next, next.queue[0]})
			next.pendingCount++
		}
	}
	if len(filled.requests) > 0 {
		if t.rounds == nil {
			t.rounds = map[uint64]roundRequests{}
		}
		t.rounds[offer.Round] = filled
	}
	return reads
}

// takePages removes the downloads' results from outcome, and reports whether the Handler has slots in it.
func (t *downloadTable) takePages(outcome *Outcome) (concernsHandler bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	filled, isListed := t.rounds[outcome.Round]
	if !isListed || outcome.Class != onion.ClassRead {
		return true
	}
	delete(t.rounds, outcome.Round)
	results := make([]onion.Result, len(filled.requests))
	if outcome.Kind == OutcomeReplied {
		outcome.Results, results = outcome.Results[:filled.handlerCount], outcome.Results[filled.handlerCount:]
	}
	for index, request := range filled.requests {
		request.download.finishRequest(request.blockIndex, results[index])
	}
	return filled.handlerCount > 0
}

func (d *activeDownload) finishRequest(blockIndex int, result onion.Result) {
	d.pendingCount--
	switch page := (rendition.Page{BlockIndex: blockIndex, Data: result.Data}); {
	case d.failure != nil:
	case result.Kind == onion.ResultAbsent && result.AsOf >= d.MessageRound:
		d.failure = ErrFileUnavailable
	case result.Kind == onion.ResultChunkPage && d.Assembly.AddPage(page) == nil:
		d.newPages = append(d.newPages, page)
	default:
		d.queue = slices.Insert(d.queue, rand.N(len(d.queue)+1), blockIndex)
	}
	d.changed.Broadcast()
}

// downloadHandler puts the downloads' slots after the Handler's, and hides their results from it.
type downloadHandler struct {
	Handler
	table *downloadTable
}

func (h downloadHandler) FillSlots(offer Offer) (Slots, error) {
	h.table.describeDownloads(&offer)
	slots, err := h.Handler.FillSlots(offer)
	if err == nil {
		slots[onion.ClassRead] = h.table.fillIdleSlots(offer, slots[onion.ClassRead])
	}
	return slots, err
}

func (h downloadHandler) HandleOutcome(outcome Outcome) error {
	if !h.table.takePages(&outcome) {
		return nil
	}
	return h.Handler.HandleOutcome(outcome)
}
