package transfers

import (
	"time"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
)

// progressInterval is the least time between two events of one direction that report only more bytes.
const progressInterval = time.Second

// progressEmitter tells the subscribers of a change of a file.
type progressEmitter struct {
	*environment.Environment
	messages *messages.Table
	reports  *reports.Table
}

func (p *progressEmitter) emitChange(file *schema.File) {
	if !file.IsReportCopy {
		if message := p.messages.FindMessage(file.MessageID); message != nil {
			p.messages.EmitMessage(schema.EventAttachment, message)
		}
	} else if report := p.reports.FindReport(file.MessageID); report != nil {
		p.Events.EmitReport(report)
	}
}

// emitProgress is emitChange, unless that would precede *nextRound.
func (p *progressEmitter) emitProgress(file *schema.File, nextRound *uint64) {
	if round := p.Clock.GetOpenRound(); round >= *nextRound {
		*nextRound = round + p.Network.CountRoundsCeil(progressInterval)
		p.emitChange(file)
	}
}
