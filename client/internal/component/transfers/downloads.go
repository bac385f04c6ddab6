package transfers

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/media"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// After a loss, a sender uploads again once it is online. So an unavailable rendition is requested again after
// firstRetryDelay, and then after four times the previous delay, for maxAbsenceCount attempts in about 8 days.
const (
	firstRetryDelay = 30 * time.Second
	maxAbsenceCount = 9
)

// Downloads fetches the requested renditions.
type Downloads struct {
	*environment.Environment
	conversations *conversations.Table
	files         *files.Table
	messages      *messages.Table
	progress      *progressEmitter
	copies        *Copies

	fetches map[renditionID]*fetch
	// openID is the conversation that the member views. openState is its state when its renditions were last requested.
	openID                      schema.ID
	openState                   schema.ConversationState
	servedRound, nextEventRound uint64
}

// fetch is an attempt to read the missing pages of a rendition.
type fetch struct {
	locator rendition.Locator
	// queue holds the block indexes of the pages to request, in random order. pendingCount counts the requests without a result.
	queue        []int
	pendingCount int
}

// AppendDownloadFlow adds the flow of all downloads to the deferred flows of round.
func (d *Downloads) AppendDownloadFlow(deferred []schedule.Flow, round uint64) []schedule.Flow {
	d.requestOpenConversation()
	for id := range d.fetches {
		if file := d.files.Active[id.fileID]; file == nil || file.Renditions[id.index].State != schema.RenditionRequested {
			delete(d.fetches, id)
		}
	}
	ordered := d.listDueRenditions(round)
	next := slices.IndexFunc(ordered, func(id renditionID) bool { return d.fetches[id] == nil || len(d.fetches[id].queue) > 0 })
	if next < 0 {
		return deferred
	}
	return append(deferred, d.BuildFlow(ordered[next].index == schema.RenditionPreview, func(plan *schedule.Plan) *schedule.Task {
		for ; plan.AcceptsPages() && len(ordered) > 0; ordered = ordered[1:] {
			if task := d.startRead(ordered[0], plan); task != nil {
				return task
			}
		}
		return nil
	}))
}

// BuildFlow returns the deferred flow of downloads whose next page isPreview or not.
func (d *Downloads) BuildFlow(isPreview bool, startTask func(*schedule.Plan) *schedule.Task) schedule.Flow {
	return schedule.Flow{
		Operations: schedule.OperationsRead, IsBulk: true, IsIdle: true, IsDownload: true, IsPreview: isPreview, NeedsPage: true,
		ServedRound: &d.servedRound, StartTask: startTask,
	}
}

// startRead returns nil if the rendition needs no further slot in this round.
func (d *Downloads) startRead(id renditionID, plan *schedule.Plan) *schedule.Task {
	file, current := d.files.Active[id.fileID], d.fetches[id]
	if file == nil || current != nil && len(current.queue) == 0 {
		return nil
	}
	message := d.findSource(file)
	if message == nil || !file.IsReportCopy && d.files.CheckCanDownload(d.conversations.ByID[file.ConversationID], message) != nil {
		d.files.WithdrawRequests(file)
		d.progress.emitChange(file)
		return nil
	}
	if current == nil {
		locator, hasLocator := files.FindLocator(message, id.index)
		if !hasLocator {
			d.failRendition(file, id, schema.RenditionInvalid)
			return nil
		}
		if !d.files.ChargeDownload(file, message.Author, id.index) {
			d.progress.emitChange(file)
			return nil
		}
		current = &fetch{locator: locator}
		current.queue = d.loadAssembly(message, id, locator).ListMissingPages(plan.Keys.GetLayout(onion.ClassRead).CountPageBlocks())
		if len(current.queue) == 0 {
			d.finishFetch(file, id, message, locator)
			return nil
		}
		random.Shuffle(current.queue)
		d.fetches[id], file.Renditions[id.index].State, file.Renditions[id.index].RetryRound = current, schema.RenditionRequested, 0
	}
	blockIndex := current.queue[0]
	current.queue, current.pendingCount = current.queue[1:], current.pendingCount+1
	task := &schedule.Task{HandleResult: func(result *onion.Result) { d.finishRead(id, current, blockIndex, result) }}
	task.Slot.Operation = current.locator.BuildRead(blockIndex)
	return task
}

// findSource returns the message that describes file, or nil. That of a report's copy has no row.
func (d *Downloads) findSource(file *schema.File) *schema.Message {
	if source := file.Source; source != nil {
		return &schema.Message{Content: franking.Content{Attachment: source.Attachment}, Locators: source.Locators, Round: source.Round}
	}
	return d.messages.FindMessage(file.MessageID)
}

func buildPagePrefix(id renditionID) []byte {
	return schema.TableFilePages.BuildKey(id.fileID[:], []byte{byte(id.index)})
}

// loadAssembly returns the saved pages.
func (d *Downloads) loadAssembly(message *schema.Message, id renditionID, locator rendition.Locator) *rendition.Assembly {
	described := schema.ListRenditions(message.Content.Attachment)[id.index]
	// The content's parser has checked the size, and finishRead each page.
	assembly, _ := rendition.NewAssembly(rendition.Descriptor{Size: int(described.Size), Digest: described.Digest}, locator)
	for key, data := range d.DB.Scan(store.SelectPrefix(buildPagePrefix(id))) {
		_ = assembly.AddPage(rendition.Page{BlockIndex: int(binary.BigEndian.Uint64(key[len(key)-8:])), Data: data})
	}
	return assembly
}

func (d *Downloads) finishRead(id renditionID, current *fetch, blockIndex int, result *onion.Result) {
	file := d.files.Active[id.fileID]
	if d.fetches[id] != current {
		return
	} else if file == nil || file.Renditions[id.index].State == schema.RenditionHeld { // Another download has extended this copy.
		delete(d.fetches, id)
		return
	}
	message, state := d.findSource(file), &file.Renditions[id.index]
	current.pendingCount--
	switch page := (rendition.Page{BlockIndex: blockIndex, Data: result.Data}); {
	case message == nil: // This transaction has deleted it.
	case result.Kind == onion.ResultAbsent && result.AsOf >= message.Round:
		d.recordAbsence(file, id, message.Round)
	case result.Kind != onion.ResultChunkPage || page.Validate(state.Size) != nil:
		current.queue = slices.Insert(current.queue, random.N(len(current.queue)+1), blockIndex)
	default:
		d.DB.Put(append(buildPagePrefix(id), schema.EncodeUint64(uint64(blockIndex))...), slices.Clone(page.Data))
		state.ReceivedSize += min(len(page.Data), state.Size-blockIndex*onion.ChunkBlockSize)
		if d.messages.ExtendTimer(message) {
			d.messages.PutMessage(message)
		}
		if len(current.queue)+current.pendingCount == 0 {
			d.finishFetch(file, id, message, current.locator)
		} else {
			d.files.SaveFile(file)
			d.progress.emitProgress(file, &d.nextEventRound)
		}
	}
}

// finishFetch is the only source of an incoming plaintext. Blocks can still be missing if the size of a page has changed.
func (d *Downloads) finishFetch(file *schema.File, id renditionID, message *schema.Message, locator rendition.Locator) {
	delete(d.fetches, id)
	assembly, mediaType := d.loadAssembly(message, id, locator), schema.ListRenditions(message.Content.Attachment)[id.index].Type
	if state := &file.Renditions[id.index]; assembly.CountMissingBytes() > 0 {
		state.ReceivedSize = state.Size - assembly.CountMissingBytes()
		d.files.SaveFile(file)
		return
	}
	d.DB.DeletePrefix(buildPagePrefix(id))
	plaintext, err := assembly.OpenRendition()
	if err != nil || media.CheckRendition(mediaType, plaintext) != nil {
		file.Renditions[id.index].ReceivedSize = 0
		d.failRendition(file, id, schema.RenditionInvalid)
		return
	}
	d.copies.extendCopies(message.Content.Attachment, id.index, plaintext)
	d.files.HoldRendition(file, id.index, plaintext)
	d.files.SaveFile(file)
	d.progress.emitChange(file)
}

func (d *Downloads) recordAbsence(file *schema.File, id renditionID, messageRound uint64) {
	state, round := &file.Renditions[id.index], d.Clock.GetCurrentRound()
	if state.AbsenceCount++; state.AbsenceCount < maxAbsenceCount && round < messageRound+d.Network.CountRounds(directory.ChunkLifetime) {
		delay := d.Network.CountRoundsCeil(firstRetryDelay << (2 * (state.AbsenceCount - 1)))
		state.RetryRound = round + delay/2 + random.N(delay)
	}
	d.failRendition(file, id, schema.RenditionUnavailable)
}

func (d *Downloads) failRendition(file *schema.File, id renditionID, state schema.RenditionState) {
	delete(d.fetches, id)
	file.Renditions[id.index].State = state
	d.files.SaveFile(file)
	d.progress.emitChange(file)
}

// listDueRenditions returns the renditions that may get a slot in round, in their order.
func (d *Downloads) listDueRenditions(round uint64) (ids []renditionID) {
	for _, file := range d.files.Active {
		for index, state := range file.Renditions {
			if state.IsPending() && state.RetryRound <= round {
				ids = append(ids, renditionID{file.ID, index})
			}
		}
	}
	slices.SortFunc(ids, d.compareTurns)
	return ids
}

// compareTurns orders the renditions of one rank: the newest preview first, and the file that lacks the fewest bytes.
func (d *Downloads) compareTurns(a, b renditionID) int {
	buildKey := func(id renditionID) [3]int64 {
		file, missingSize := d.files.Active[id.fileID], 0
		if id.index == schema.RenditionFile {
			missingSize = file.Renditions[id.index].Size - file.Renditions[id.index].ReceivedSize
		}
		return [...]int64{d.rankRendition(file, id.index), int64(missingSize), -file.TimeMs}
	}
	keyA, keyB := buildKey(a), buildKey(b)
	return cmp.Or(slices.Compare(keyA[:], keyB[:]), slices.Compare(a.fileID[:], b.fileID[:]), cmp.Compare(a.index, b.index))
}

func (d *Downloads) rankRendition(file *schema.File, index int) int64 {
	switch isOpen, isPreview := file.ConversationID == d.openID, index == schema.RenditionPreview; {
	case isOpen && isPreview:
		return 0
	case file.IsExplicit:
		return 1
	case isPreview:
		return 2
	case isOpen:
		return 3
	}
	return 4
}
