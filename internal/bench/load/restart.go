package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
)

const (
	maxUptime      = 15 * time.Second
	triggerTimeout = 5 * time.Second
)

// restartTriggers are the steps of sending and reading after which a client is stopped.
var restartTriggers = []history.Type{history.TypeState, history.TypeAttempt, history.TypeReceipt, history.TypeOutcome, history.TypeStored, history.TypeRead}

// prepareRestarts gives the member a profile on disk.
func (m *member) prepareRestarts() (err error) {
	if m.options.Directory, err = os.MkdirTemp("", "hush-bench-profile-"); err == nil {
		m.options.Passphrase, m.recordedTypes = "hush-bench", make(chan history.Type)
		m.generator.profileDirectories.Store(m.options.Directory, nil)
	}
	return err
}

// runWithRestarts closes and opens the client until ctx ends. Like a crash between two transactions,
// Close discards the receipts, replies and indexes that the client has not yet committed.
func (m *member) runWithRestarts(ctx context.Context) error {
	random := m.generator.Plan.Workload.NewRandom("client restarts", m.number)
	for {
		stopped := make(chan error, 1)
		go func() { stopped <- m.client.Run(ctx) }()
		m.waitForTrigger(ctx, random)
		if err := m.restartClient(ctx, stopped); err != nil {
			return err
		}
	}
}

func (m *member) waitForTrigger(ctx context.Context, random *rand.Rand) {
	trigger := restartTriggers[random.IntN(len(restartTriggers))]
	_ = notify.Sleep(ctx, time.Duration(random.Int64N(int64(maxUptime)))) // The loop below returns if ctx has ended.
	ctx, cancel := context.WithTimeout(ctx, triggerTimeout)
	defer cancel()
	for recorded := history.Type(""); recorded != trigger && ctx.Err() == nil; {
		select {
		case recorded = <-m.recordedTypes:
		case <-ctx.Done():
		}
	}
}

func (m *member) restartClient(ctx context.Context, stopped <-chan error) error {
	byteCount := m.countBytes()
	m.clientMutex.Lock()
	defer m.clientMutex.Unlock()
	err := m.client.Close()
	if runErr := <-stopped; !errors.Is(runErr, client.ErrClosed) {
		err = errors.Join(err, runErr)
	}
	m.recordEvent(history.Event{Type: history.TypeRestart})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	opened, err := client.Open(m.options)
	if err == nil {
		m.client, m.earlierByteCount = opened, byteCount
	}
	return err
}
