package entry

import (
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// Failure handling. A failover takes about 1 s: failure detection and an election.
const (
	// callTimeout bounds one proposal or one call to another group.
	callTimeout = 4 * time.Second
	// retryInterval is how often a loop checks a condition for which there is no signal.
	retryInterval = 100 * time.Millisecond
	// applyTimeout is how long a replica may apply nothing, as with a hung disk, before it leaves a round's onions to the others.
	applyTimeout = 500 * time.Millisecond
	// resubscribeDelay follows another group's refusal of a stream.
	resubscribeDelay = time.Second
	// streamIdleMargin is how much longer than a round interval a per-round stream may be silent.
	streamIdleMargin = 500 * time.Millisecond
	// suspensionIdleTimeout is twice the heartbeat interval of moderation's stream.
	suspensionIdleTimeout = 2 * time.Second

	// reportInterval is the longest time between two reports of a shard replica.
	reportInterval = 500 * time.Millisecond
	// A shard without a report for exclusionTimeout is left out of new rounds. After abortTimeout,
	// the rounds that it has not sealed are aborted.
	exclusionTimeout = 5 * reportInterval
	abortTimeout     = 4 * time.Second
	// evictionTimeout is how long a replica may be unable to serve before it disconnects its members.
	evictionTimeout = 3 * time.Second
	// isolatedEvictionTimeout applies instead if no peer answers, so that there is no election to wait for.
	isolatedEvictionTimeout = health.ConfirmationTimeout
)

// The life of a round on a shard replica.
const (
	// sealDelay is the least time from the close to the seal, so that a submission that arrived in time precedes the seal.
	sealDelay = readDelay + 15*time.Millisecond
	// followerSealDelay is how long a follower leaves the seal to the leader.
	followerSealDelay = 100 * time.Millisecond
	// abandonDelay is how long a restarted replica, once its group has a quorum, leaves the seal to the others.
	abandonDelay = time.Second
	// replyTimeout is how long after a round commits its replies may take.
	replyTimeout = 5 * time.Second
	// lateFetchWindow is how long after one lane's replies another lane's may be fetched. The hops
	// release a round dataflow.ReleaseDelay after its reply pass, and a later fetch would make them mix it
	// again. A member takes up to about 1.3 s to leave a paused replica.
	lateFetchWindow = dataflow.ReleaseDelay - 250*time.Millisecond
	// retentionDelay is how long after its decision a round still answers resubmissions.
	retentionDelay = replyTimeout
)

// Admission.
const (
	// The time between two batches that are not full is a multiple of batchInterval, up to maxBatchInterval.
	batchInterval      = 10 * time.Millisecond
	usualBatchInterval = 2 * batchInterval
	maxBatchInterval   = 3 * batchInterval
	// heldBatchInterval applies instead while every receipt waits for its replies anyway.
	heldBatchInterval = 8 * batchInterval
	// readDelay is how long a submission may take from its arrival to the queue.
	readDelay = 5 * time.Millisecond
	// maxBatchSlots is the size at which a batch is full.
	maxBatchSlots = 256
	// maxUncommittedSlotsPerCore bounds the slots that are being verified or replicated. The rest stay
	// in the queue, where a seal or a full quota refuses them before that work. It exceeds any batch.
	maxUncommittedSlotsPerCore = 2 * maxBatchSlots
	// maxBufferedSlots bounds the slots that await their round's opening, verification or commit.
	maxBufferedSlots = 1 << 17
)

// Connections.
const (
	maxConnectionCount = 1 << 18
	// reservedDescriptorCount is for files and other nodes. A node that cannot open a file restarts its roles.
	reservedDescriptorCount = 2048
	// evictionPercent is the share of getConnectionLimit at which a new connection displaces a standby or a live connection.
	evictionPercent = 95
	// maxAnonymousCount bounds the connections that have not sent a valid Hello.
	maxAnonymousCount = 1 << 13
	// maxRunnableHandshakes take about as long as the scheduler lets one goroutine run.
	maxRunnableHandshakes = 16
	// handshakeQueueTimeout is half of a member's timeout for a dial.
	handshakeQueueTimeout = 5 * time.Second
	// maxAnonymousFrames bounds the frames up to and including Hello, but for those that admit a new member.
	maxAnonymousFrames      = 4
	maxConnectionsPerMember = 4
	// maxPendingSubmissions bounds a connection's submissions that await a refusal or replies.
	maxPendingSubmissions = 64
	// maxWriteBacklogSize bounds the bytes that a connection buffers behind a blocked write.
	maxWriteBacklogSize = memberlink.MaxServerFrameSize + 1<<20
	directoriesPerFrame = 64
	// recipientsPerTask is the number of writes that justifies another thread.
	recipientsPerTask = 128
	// flushInterval is the resolution of the deadlines of delayed frames.
	flushInterval = 20 * time.Millisecond
	// maxReplyDelay is how long replies may wait to share a write with a receipt, unless the member allows more.
	maxReplyDelay = 220 * time.Millisecond
	// maxReplyDelayRounds bounds Submission.reply_delay_ms.
	maxReplyDelayRounds = 2
	// maxAnswerDelayRounds bounds Submission.answer_delay_ms.
	maxAnswerDelayRounds = 4
	// receiptJitter is how much more than a round interval two receipts of a member are normally apart.
	receiptJitter = 70 * time.Millisecond

	framesPerSecond = 50
	frameBurst      = 200

	helloTimeout = 30 * time.Second
	idleTimeout  = 150 * time.Second
	writeTimeout = 30 * time.Second
	// idleTimerInterval is the least time between two resets of a connection's idle timer.
	idleTimerInterval = 10 * time.Second
	// closeDelay lets a member read the last refusal, which a TCP reset could otherwise discard.
	closeDelay = 500 * time.Millisecond
)

// Calls to other operators on behalf of members.
const (
	maxConcurrentJoinCalls = 4
	// joinCallInterval is the least time between two calls that are not full.
	joinCallInterval = 50 * time.Millisecond
	// Each of joinSourceCount classes of source addresses has its own limit on refused joins.
	joinSourceCount       = 1024
	refusedJoinsPerSecond = 2
	refusedJoinBurst      = 32

	maxConcurrentLookups = 16
	recentDecisionCount  = 256
)
