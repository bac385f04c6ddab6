package state

import (
	"bytes"
	"encoding/hex"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/keyring"
)

// maxDirectoriesPerEpoch bounds what a hop that keeps replacing its keys can make every party
// retain, and the number of key sets under which a forged report is checked.
const maxDirectoriesPerEpoch = 32

// ListRatchets returns the ratchets, none of which is before Totals.FloorEpoch.
func (v *View) ListRatchets() []*hushpb.Ratchet {
	return get[hushpb.Keyring](v, keyringTable.buildKey()).GetRatchets()
}

// ListImportedSenders returns the case senders of the imported backups.
func (v *View) ListImportedSenders() []*hushpb.CaseSender {
	return get[hushpb.Keyring](v, keyringTable.buildKey()).GetCaseSenders()
}

// ListCaseSenders returns the senders of the unresolved cases whose messages precede endRound, and the imported ones.
func (v *View) ListCaseSenders(endRound uint64) (senders []*hushpb.CaseSender) {
	for _, state := range []hushpb.CaseState{stateEscalated, stateOpen} {
		for _, value := range v.scanPrefix(caseTable.buildKey([]byte{byte(state)})) {
			if c := decode[hushpb.Case](v, value); c.Message.GetRound() < endRound {
				id, _ := hex.DecodeString(c.Id) // The verifier formatted it.
				senders = append(senders, &hushpb.CaseSender{CaseId: id, MemberKey: v.getMemberKey(c.Message.GetSender())})
			}
		}
	}
	for _, imported := range v.ListImportedSenders() {
		if v.findCase(hex.EncodeToString(imported.CaseId)) == nil {
			senders = append(senders, imported)
		}
	}
	return senders
}

// ListDirectories returns the retained signed directories.
func (v *View) ListDirectories() (directories []*hushpb.Signed) {
	for _, value := range v.scanPrefix(epochTable.buildKey()) {
		directories = append(directories, decode[hushpb.EpochDirectories](v, value).Directories...)
	}
	return directories
}

func isDerived(ratchets []*hushpb.Ratchet, later *hushpb.Ratchet) bool {
	return slices.ContainsFunc(ratchets, func(held *hushpb.Ratchet) bool { return keyring.Derives(held, later) })
}

// addRatchets never restores keys that this state has held and erased.
func (t *transaction) addRatchets(command *hushpb.ModerationCommand_AddRatchets) {
	initialRatchets, floorEpoch := t.ListRatchets(), t.Totals.FloorEpoch
	ratchets := slices.Clone(initialRatchets)
	if command.OnlyIfEmpty && len(ratchets) > 0 {
		return
	}
	senders, addedSenders := t.ListImportedSenders(), command.CaseSenders
	for _, added := range command.Ratchets {
		advanced := keyring.Advance(added, floorEpoch)
		if t.command.Version < 3 {
			added = advanced
		}
		isErased := t.command.Version >= 3 && isDerived(initialRatchets, advanced)
		if isErased || isDerived(ratchets, added) {
			continue
		}
		// The floor has passed reports that were unreadable without these keys. It rises again behind the new intake.
		t.Totals.FloorEpoch = min(t.Totals.FloorEpoch, added.Epoch)
		ratchets = append(slices.DeleteFunc(ratchets, func(held *hushpb.Ratchet) bool { return keyring.Derives(added, held) }), added)
		senders, addedSenders = append(senders, addedSenders...), nil
		t.restartIntake()
		if command.FollowsLoss && command.OnlyIfEmpty {
			t.Totals.KeyLossUnixMs = t.command.UnixMs
		} else if !command.IsIncomplete {
			t.Totals.KeyLossUnixMs = 0
		}
		if !command.OnlyIfEmpty {
			t.recordLostMembers()
		}
	}
	t.putMessage(keyringTable.buildKey(), &hushpb.Keyring{Ratchets: ratchets, CaseSenders: senders})
	if t.command.Moderator != nil {
		t.appendAudit(&hushpb.AuditEntry{Action: "import_keys"})
	}
}

// IsPublished reports whether applying command would change nothing.
func (v *View) IsPublished(command *hushpb.ModerationCommand_PublishKeys) bool {
	record, issued := v.mergeHopKeys(command)
	return issued == nil && proto.Equal(record, get[hushpb.EpochDirectories](v, buildEpochKey(command.Template.Epoch)))
}

func (t *transaction) publishKeys(command *hushpb.ModerationCommand_PublishKeys) error {
	record, issued := t.mergeHopKeys(command)
	if issued != nil {
		if len(record.Directories) >= maxDirectoriesPerEpoch {
			return status.Errorf(codes.FailedPrecondition, "epoch %d has reached the limit of %d directories", issued.Epoch, maxDirectoriesPerEpoch)
		}
		t.Totals.LastSerial = issued.Serial
		record.Directories = append(record.Directories, t.Sign(issued))
	}
	t.putMessage(buildEpochKey(command.Template.Epoch), record)
	return nil
}

// mergeHopKeys returns the epoch's record with the documents of command added. It also returns a
// directory to issue if the record then has five hops' keys that differ from its newest directory's.
func (v *View) mergeHopKeys(command *hushpb.ModerationCommand_PublishKeys) (record *hushpb.EpochDirectories, issued *hushpb.Directory) {
	record = decode[hushpb.EpochDirectories](v, v.getBytes(buildEpochKey(command.Template.Epoch)))
	for len(record.HopKeys) < len(directory.Hops) {
		record.HopKeys = append(record.HopKeys, new(hushpb.Signed))
	}
	newest := new(hushpb.Directory)
	if count := len(record.Directories); count > 0 {
		newest = decode[hushpb.Directory](v, record.Directories[count-1].Payload)
	}
	if known := decode[hushpb.Directory](v, command.Newest.GetPayload()); known.Serial > newest.Serial {
		newest, record.HopKeys, record.Directories = known, slices.Clone(known.HopKeys), append(record.Directories, command.Newest)
	}
	if command.Keys != nil {
		record.HopKeys[command.Hop-directory.Entry] = command.Keys
	}

	isMissing := func(keys *hushpb.Signed) bool { return len(keys.Signature) == 0 }
	areEqual := func(a, b *hushpb.Signed) bool { return bytes.Equal(a.Payload, b.Payload) }
	isNewlySealed := command.Keys == nil && bytes.Equal(newest.ModerationKey, command.Template.ModerationKey)
	if slices.ContainsFunc(record.HopKeys, isMissing) || slices.EqualFunc(newest.HopKeys, record.HopKeys, areEqual) && !isNewlySealed {
		return record, nil
	}
	issued = proto.CloneOf(command.Template)
	issued.Serial, issued.HopKeys = max(issued.Serial, v.Totals.LastSerial+1), record.HopKeys
	if len(newest.HopKeys) > 0 && areEqual(newest.HopKeys[0], issued.HopKeys[0]) {
		// The entry keeps one envelope key for each of its key sets, so only a new set can change the ratchet.
		issued.ModerationKey = newest.ModerationKey
	}
	return record, issued
}

func (t *transaction) expireEpochs(command *hushpb.ModerationCommand_Expire) {
	if command.KeyGeneration != nil && *command.KeyGeneration != t.Totals.KeyGeneration {
		return
	}
	if command.Epoch > t.Totals.FloorEpoch {
		t.Totals.FloorEpoch = command.Epoch
		ratchets := t.ListRatchets()
		var senders []*hushpb.CaseSender
		if slices.ContainsFunc(ratchets, func(ratchet *hushpb.Ratchet) bool { return ratchet.Epoch >= command.Epoch }) {
			senders = t.ListImportedSenders() // A backup's ratchet is at its floor.
		}
		for index, ratchet := range ratchets {
			ratchets[index] = keyring.Advance(ratchet, command.Epoch)
		}
		t.putMessage(keyringTable.buildKey(), &hushpb.Keyring{Ratchets: ratchets, CaseSenders: senders})
		t.deleteRange(epochTable.buildKey(), buildEpochKey(command.Epoch))
		t.deleteRange(chartTable.buildKey(), buildChartKey(command.StartUnixMs))
		t.deleteInterruptedImports()
		t.deleteSpentTokens(command.StartUnixMs)
		t.deleteAdmissions(command.StartUnixMs)
	}
	t.deleteClosedCases(command.StartUnixMs)
}

func buildEpochKey(epoch uint64) []byte { return epochTable.buildKey(encodeUint64(epoch)) }
