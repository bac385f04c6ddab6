package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
)

// readerTable holds a client's readers, so that a round without messages visits none of them.
type readerTable struct {
	// Each reader is in the list of the index that holds its hints.
	bucket, broadcast indexReaders
	// pending holds exactly the readers that have cursors.
	pending []*reader
}

type indexReaders struct {
	// list parallels the keys of matcher.
	list    []*reader
	matcher channel.Matcher
}

func (t *readerTable) selectIndex(isBroadcast bool) *indexReaders {
	if isBroadcast {
		return &t.broadcast
	}
	return &t.bucket
}

// listAll returns a copy.
func (t *readerTable) listAll() []*reader { return slices.Concat(t.bucket.list, t.broadcast.list) }

func (t *readerTable) addReader(r *reader) {
	index := t.selectIndex(r.isBroadcast())
	index.list = append(index.list, r)
	index.matcher.AppendKey(r.key.DeriveHintKey())
}

func (t *readerTable) removeReader(r *reader) {
	t.setCursors(r, nil)
	index := t.selectIndex(r.isBroadcast())
	position := slices.Index(index.list, r)
	index.list = slices.Delete(index.list, position, position+1)
	index.matcher.DeleteKey(position)
}

// setCursors is the only writer of r.cursors.
func (t *readerTable) setCursors(r *reader, cursors []*channel.Cursor) {
	if len(cursors) == 0 {
		t.pending = slices.DeleteFunc(t.pending, func(other *reader) bool { return other == r })
	} else if len(r.cursors) == 0 {
		t.pending = append(t.pending, r)
	}
	r.cursors = cursors
}
