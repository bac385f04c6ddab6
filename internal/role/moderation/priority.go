package moderation

import (
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// verifiedToken is a valid priority token, which the state machine may yet find spent. It is zero for none.
type verifiedToken struct {
	priority, day uint32
	tag           []byte
	expiresUnixMs uint64
}

func (m *Moderation) verifyToken(opened *reportwire.Opened, reportRound uint64) verifiedToken {
	token, network := opened.Attachments.GetToken(), m.env.Network
	if token == nil {
		return verifiedToken{}
	}
	scope := reportwire.TokenScope{Day: token.Day, Category: opened.Category, Rank: token.Rank}
	priority := scope.ComputePriority(network, reportRound)
	if priority == 0 {
		return verifiedToken{}
	}
	tag, isValid := m.issuer.VerifyToken(token.Proof, scope.Encode(network), opened.Report)
	if !isValid {
		return verifiedToken{}
	}
	return verifiedToken{priority, token.Day, tag[:], convertRoundToUnixMs(network, scope.ComputeExpiryRound(network))}
}

// issueCredentials sets the credential of each result whose committed join offers its member's priority key.
func (m *Moderation) issueCredentials(joins []*hushpb.ModerationCommand_Join, results []*hushpb.JoinResult) error {
	var indexes []int
	if err := m.readState(func(view *state.View) {
		for index, join := range joins {
			if results[index].Certificate != nil && view.IsRegistered(join) {
				indexes = append(indexes, index)
			}
		}
	}); err != nil {
		return err
	}
	parallel.RunTasks(len(indexes), func(task int) {
		results[indexes[task]].PriorityCredential = m.issuer.IssueCredential(joins[indexes[task]].PriorityKey)
	})
	return nil
}
