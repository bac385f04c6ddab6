package session

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

var liveDecoderPool = sync.Pool{New: func() any { return new(liveFrameDecoder) }}

// liveFrameDecoder decodes the frames of an ordinary round without allocating. Nearly all of their bytes are cover rows.
type liveFrameDecoder struct {
	frame                      hushpb.LiveServerFrame
	answer                     hushpb.LiveAnswer
	offer                      hushpb.LiveOffer
	outcomes                   [4]hushpb.LiveOutcome
	segments                   [4]hushpb.LiveHints
	outcomeCount, segmentCount int
	// isValid becomes false at the first field that only proto.Unmarshal can handle.
	isValid bool
}

// decodeFrame is equivalent to proto.Unmarshal. Except for its Refusal, the frame may alias body and d.
func (d *liveFrameDecoder) decodeFrame(body []byte) (*hushpb.LiveServerFrame, error) {
	d.frame, d.outcomeCount, d.segmentCount, d.isValid = hushpb.LiveServerFrame{Outcomes: d.frame.Outcomes[:0]}, 0, 0, true
	frame := &d.frame
	for reader := (fieldReader{body, &d.isValid}); reader.hasField(); {
		switch tag := reader.readVarint(); {
		case tag == 1<<3|wireBytes && d.outcomeCount < len(d.outcomes):
			outcome := &d.outcomes[d.outcomeCount]
			outcome.Round, outcome.RoundKey = decodeRoundAndBytes(reader.readMessage())
			frame.Outcomes, d.outcomeCount = append(frame.Outcomes, outcome), d.outcomeCount+1
		case tag == 2<<3|wireBytes && frame.Answer == nil:
			frame.Answer = &d.answer
			d.answer.Round, d.answer.Rows = decodeRoundAndBytes(reader.readMessage())
		case tag == 3<<3|wireBytes && frame.Offer == nil:
			frame.Offer = d.decodeOffer(reader.readMessage())
		default:
			reader.abortDecoding()
		}
	}
	if !d.isValid {
		return frame, proto.Unmarshal(body, frame)
	}
	return frame, nil
}

func (d *liveFrameDecoder) decodeOffer(reader fieldReader) *hushpb.LiveOffer {
	offer := &d.offer
	for *offer = (hushpb.LiveOffer{BucketSegments: offer.BucketSegments[:0], BroadcastSegments: offer.BroadcastSegments[:0]}); reader.hasField(); {
		switch tag := reader.readVarint(); {
		case tag == 1<<3|wireVarint:
			offer.Round = reader.readVarint()
		case tag == 2<<3|wireVarint:
			offer.DirectorySerial = reader.readVarint()
		case tag == 3<<3|wireBytes:
			offer.TableDigest = reader.readBytes()
		case tag == 4<<3|wireBytes && d.segmentCount < len(d.segments):
			offer.BucketSegments = append(offer.BucketSegments, d.decodeHints(reader.readMessage()))
		case tag == 5<<3|wireBytes && d.segmentCount < len(d.segments):
			offer.BroadcastSegments = append(offer.BroadcastSegments, d.decodeHints(reader.readMessage()))
		default:
			reader.abortDecoding()
		}
	}
	return offer
}

func (d *liveFrameDecoder) decodeHints(reader fieldReader) *hushpb.LiveHints {
	segment := &d.segments[d.segmentCount]
	d.segmentCount++
	segment.Age, segment.Hints = decodeRoundAndBytes(reader)
	return segment
}

// decodeRoundAndBytes decodes a message whose field 1 is a round or an age, and whose field 2 is bytes.
func decodeRoundAndBytes(reader fieldReader) (round uint64, data []byte) {
	for reader.hasField() {
		switch reader.readVarint() {
		case 1<<3 | wireVarint:
			round = reader.readVarint()
		case 2<<3 | wireBytes:
			data = reader.readBytes()
		default:
			reader.abortDecoding()
		}
	}
	return round, data
}
