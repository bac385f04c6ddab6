package parallel

import (
	"sync"
	"time"
)

const workerIdleTimeout = time.Second

// Pool starts jobs in order, on goroutines that it reuses. A new goroutine for each job would
// spend more time growing its stack than a short job takes. A job that blocks delays no other,
// because whenever the queue is not empty, one worker has been woken and has not yet taken a job.
//
// The caller bounds the number of unfinished jobs.
type Pool struct {
	// wakeUps is unbuffered. Its receivers are the idle workers.
	wakeUps chan struct{}

	mutex    sync.Mutex
	queue    []func()
	isWaking bool
}

// NewPool returns a Pool without workers. It needs no closing.
func NewPool() *Pool { return &Pool{wakeUps: make(chan struct{})} }

// StartJob never blocks.
func (p *Pool) StartJob(job func()) {
	p.mutex.Lock()
	p.queue = append(p.queue, job)
	p.unlockAndWake()
}

// WaitUntilStarted returns once a worker has taken every earlier job. It does not wait for them to finish.
func (p *Pool) WaitUntilStarted() {
	p.mutex.Lock()
	if len(p.queue) == 0 {
		p.mutex.Unlock()
		return
	}
	started := make(chan struct{})
	p.queue = append(p.queue, func() { close(started) })
	p.unlockAndWake()
	<-started
}

func (p *Pool) unlockAndWake() {
	needsWorker := len(p.queue) > 0 && !p.isWaking
	p.isWaking = p.isWaking || needsWorker
	p.mutex.Unlock()
	if needsWorker {
		select {
		case p.wakeUps <- struct{}{}:
		default:
			go p.runWorker()
		}
	}
}

func (p *Pool) runWorker() {
	idleTimer := time.NewTimer(workerIdleTimeout)
	for {
		for job := p.takeJob(true); job != nil; job = p.takeJob(false) {
			job()
		}
		idleTimer.Reset(workerIdleTimeout)
		select {
		case <-p.wakeUps:
		case <-idleTimer.C:
			return
		}
	}
}

// takeJob returns nil if the queue is empty.
func (p *Pool) takeJob(wasWoken bool) (job func()) {
	p.mutex.Lock()
	defer p.unlockAndWake()
	if wasWoken {
		p.isWaking = false
	}
	if len(p.queue) > 0 {
		job, p.queue[0] = p.queue[0], nil
		p.queue = p.queue[1:]
	}
	return job
}
