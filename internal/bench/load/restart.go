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
	"hushmarket.example/hush/internal/client/harness"
)

const (
	maxUptime      = 15 * time.Second
	triggerTimeout = 5 * time.Second

	profilePassphrase = "hush-bench"
)

// restartTriggers are the steps of sending and reading after which a client is stopped.
var restartTriggers = []history.Type{history.TypeState, history.TypeAttempt, history.TypeReceipt, history.TypeOutcome, history.TypeStored, history.TypeRead}

// createProfileDirectory gives the member a profile on disk.
func (m *member) createProfileDirectory() (err error) {
	if m.options.Directory, err = os.MkdirTemp("", "hush-bench-profile-"); err == nil {
		m.options.Passphrase = profilePassphrase
		m.generator.profileDirectories.Store(m.options.Directory, nil)
	}
	return err
}

// startRun keeps the current client online until it is replaced.
func (m *member) startRun() {
	current := m.client
	m.startConnection(func(ctx context.Context) error {
		if err := m.runClient(ctx, current); !errors.Is(err, client.ErrClosed) {
			return err
		}
		return nil
	})
}

// restartRepeatedly kills the client two times in three, and otherwise closes it, until ctx ends.
func (m *member) restartRepeatedly(ctx context.Context) (err error) {
	random := m.generator.Plan.Workload.NewRandom("client restarts", m.number)
	for m.waitForTrigger(ctx, random); ctx.Err() == nil; m.waitForTrigger(ctx, random) {
		stop := func(c *client.Client) error { return harness.Kill(c) }
		if random.IntN(3) == 0 {
			stop = (*client.Client).Close
		}
		m.clientMutex.Lock()
		err = m.replaceClient(stop, client.Open)
		m.clientMutex.Unlock()
		if err != nil {
			break
		}
	}
	return err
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

// replaceClient requires the exclusive lock of clientMutex.
func (m *member) replaceClient(stop func(*client.Client) error, open func(client.Options) (*client.Client, error)) error {
	traffic := m.client.GetTraffic()
	err := stop(m.client)
	m.recordEvent(history.Event{Type: history.TypeRestart})
	if err != nil {
		return err
	}
	opened, err := open(m.options)
	if err != nil {
		return err
	}
	m.client, m.earlierByteCount = opened, m.earlierByteCount+traffic.SentBytes+traffic.ReceivedBytes
	m.endClientLifetime()
	m.clientLifetime, m.endClientLifetime = context.WithCancel(m.generator.lifetime)
	m.startRun()
	return nil
}
