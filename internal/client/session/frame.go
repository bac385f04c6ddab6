package session

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

var decoderPool = sync.Pool{New: func() any { return new(frameDecoder) }}

// frameDecoder decodes the frames of an ordinary round without allocating. Nearly all of their bytes
// are cover replies or documents that the process has already verified, and so need no copy.
type frameDecoder struct {
	frame         hushpb.ServerFrame
	receipt       hushpb.Receipt
	replies       hushpb.Replies
	documents     [8]hushpb.Signed
	documentCount int
	// isValid becomes false at the first field that only proto.Unmarshal can handle.
	isValid bool
}

// decodeFrame is equivalent to proto.Unmarshal. The frame and its Receipt, Decisions, Indexes and
// Replies may alias body and d. Its other fields do not.
func (d *frameDecoder) decodeFrame(body []byte) (*hushpb.ServerFrame, error) {
	d.frame, d.documentCount = hushpb.ServerFrame{Decisions: d.frame.Decisions[:0], Indexes: d.frame.Indexes[:0]}, 0
	d.isValid = true
	frame := &d.frame
	for reader := (fieldReader{body, &d.isValid}); reader.hasField(); {
		switch reader.readVarint() {
		case 4<<3 | wireBytes:
			d.isValid = d.isValid && frame.Receipt == nil // A repeated message field must be merged.
			frame.Receipt = d.decodeReceipt(reader.readMessage())
		case 6<<3 | wireBytes:
			frame.Decisions = append(frame.Decisions, d.decodeDocument(reader.readMessage()))
		case 7<<3 | wireBytes:
			frame.Indexes = append(frame.Indexes, d.decodeDocument(reader.readMessage()))
		case 8<<3 | wireBytes:
			d.isValid = d.isValid && frame.Replies == nil
			frame.Replies = d.decodeReplies(reader.readMessage())
		case 10<<3 | wireVarint:
			frame.SlotAllowance = uint32(reader.readVarint())
		case 12<<3 | wireVarint:
			frame.SubmissionAgeMs = uint32(reader.readVarint())
		default:
			reader.abortDecoding()
		}
	}
	if !d.isValid {
		return frame, proto.Unmarshal(body, frame)
	}
	return frame, nil
}

func (d *frameDecoder) decodeReceipt(reader fieldReader) *hushpb.Receipt {
	for d.receipt = (hushpb.Receipt{}); reader.hasField(); {
		switch tag := reader.readVarint(); {
		case tag == 1<<3|wireVarint:
			d.receipt.Round = reader.readVarint()
		case tag == 2<<3|wireBytes && d.receipt.Root == nil:
			d.receipt.Root = d.decodeDocument(reader.readMessage())
		case tag == 3<<3|wireVarint:
			d.receipt.LeafIndex = uint32(reader.readVarint())
		case tag == 4<<3|wireBytes:
			d.receipt.Path = reader.readBytes()
		default:
			reader.abortDecoding()
		}
	}
	return &d.receipt
}

func (d *frameDecoder) decodeReplies(reader fieldReader) *hushpb.Replies {
	for d.replies = (hushpb.Replies{}); reader.hasField(); {
		switch reader.readVarint() {
		case 1<<3 | wireVarint:
			d.replies.Round = reader.readVarint()
		case 2<<3 | wireBytes:
			d.replies.Data = reader.readBytes()
		default:
			reader.abortDecoding()
		}
	}
	return &d.replies
}

func (d *frameDecoder) decodeDocument(reader fieldReader) *hushpb.Signed {
	if d.documentCount == len(d.documents) {
		reader.abortDecoding()
		return nil
	}
	document := &d.documents[d.documentCount]
	d.documentCount++
	for *document = (hushpb.Signed{}); reader.hasField(); {
		switch reader.readVarint() {
		case 1<<3 | wireBytes:
			document.Payload = reader.readBytes()
		case 2<<3 | wireBytes:
			document.Signature = reader.readBytes()
		default:
			reader.abortDecoding()
		}
	}
	return document
}

// A field's tag is its number<<3 | its wire type.
const (
	wireVarint = uint64(protowire.VarintType)
	wireBytes  = uint64(protowire.BytesType)
)

// fieldReader reads one message. The readers of a frame share isValid.
type fieldReader struct {
	data    []byte
	isValid *bool
}

func (r *fieldReader) hasField() bool { return len(r.data) > 0 && *r.isValid }

func (r *fieldReader) abortDecoding() { *r.isValid = false }

func (r *fieldReader) readVarint() uint64 {
	value, size := protowire.ConsumeVarint(r.data)
	r.skipBytes(size)
	return value
}

func (r *fieldReader) readBytes() []byte {
	value, size := protowire.ConsumeBytes(r.data)
	r.skipBytes(size)
	return value
}

func (r *fieldReader) readMessage() fieldReader { return fieldReader{r.readBytes(), r.isValid} }

// skipBytes takes a negative size as protowire's report of an error.
func (r *fieldReader) skipBytes(size int) {
	if size < 0 {
		r.abortDecoding()
		return
	}
	r.data = r.data[size:]
}
