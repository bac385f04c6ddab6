// Package shardstate is the replicated state machine of a mailbox shard.
//
// Staging stores a round's records, once, in a log of pages ordered by round. They are invisible
// (invariant I6) until the commit links them into their mailboxes, and an abort deletes their key range.
// Every link names its round, so results can be computed as of a past round, and are the same on
// every replica and at every later time.
//
// The package uses no clock, socket or randomness. Applying a command again, at any later time, is harmless.
//
// # Layout
//
//	round, batch, page number                  up to 8 records, in a blob file that no compaction rewrites
//	address                                    the mailbox's index range, and links to its last 8 records
//	address and index; address and write ID    each older link of a longer mailbox
//	intake round, address, round               a complete report
//	round, key of a report                     nothing: an imported report expires by the round that first stored it
//
// So most writes add one small key, and most reads take two lookups. The bytes of a duplicate write or of a restarted
// import stay on disk until they expire.
//
// A record's index never changes. Indexes start at 0 and are consecutive, except that for two days after an accepted loss
// of round L, a shard adds L << 24 to those of new records. A mailbox whose records have all expired has a record count
// of 0, and may start again at index 0.
package shardstate

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
	"hushmarket.example/hush/onion"
)

// Version is the Command.Version of new commands. Those of earlier versions keep their effects.
const Version = 3

// Key tables.
const (
	expiryTable  = 'e' // round, key in reportTable: empty
	mailboxTable = 'm' // address: mailbox
	pageTable    = 'p' // round, batch, page number: records
	reportTable  = 'r' // intake round, address, round: ReportRecord
)

// Short names for the generated types.
type (
	Head    = hushpb.MailboxShardHead
	Round   = hushpb.MailboxShardHead_Round
	Command = hushpb.MailboxShardCommand
)

// Config must be the same on every replica.
type Config struct {
	Shard  uint32
	Layout onion.Layout
	// LifetimeRounds is how many rounds after its own a record can still be read.
	LifetimeRounds uint64
	// ReportRounds is how long a report stays in the intake. It is at least LifetimeRounds.
	ReportRounds uint64
	// AddressRounds is the longest time for which clients write to one address.
	AddressRounds uint64
	// BatchBytes is the approximate size of one Stage command, export or batch of reports.
	BatchBytes int
	// BatchKeys is about the most records that one Erase command removes, and that one export skips.
	BatchKeys int
}

// transaction is the application of one command.
type transaction struct {
	Config
	kv.Writer
	head *Head
	// version is the command's.
	version uint32
}

// Apply implements pebblestate.Config.Apply. The result is empty: the head shows a command's effect.
func (c Config) Apply(batch *pebble.Batch, _ uint64, encoded []byte) ([]byte, error) {
	command, err := hushpb.Unmarshal[Command](encoded)
	if err != nil {
		return nil, err
	}
	return nil, kv.Write(batch, func(writer kv.Writer) {
		t := transaction{c, writer, statehead.Load[Head](writer.Reader), command.Version}
		switch command := command.Command.(type) {
		case *hushpb.MailboxShardCommand_Stage_:
			t.stageChunk(command.Stage)
		case *hushpb.MailboxShardCommand_Decide_:
			t.applyDecisions(command.Decide)
		case *hushpb.MailboxShardCommand_PartitionMap:
			t.setPartitionMap(command.PartitionMap)
		case *hushpb.MailboxShardCommand_Import_:
			t.importRecords(command.Import)
		case *hushpb.MailboxShardCommand_Erase_:
			t.eraseExpired()
		default:
			t.SetError(errors.New("mailbox shard command has an unknown type: upgrade this node"))
		}
		statehead.Store(writer, t.head)
	})
}
