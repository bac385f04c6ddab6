package session

import (
	"sync"
	"time"
)

// workerPool starts jobs in order, on goroutines that it reuses. A new goroutine for each job would
// spend more time growing its stack than a short job takes. A job that blocks delays no other,
// because whenever the queue is not empty, one worker has been woken and has not yet taken a job.
//
// The queue holds at most one job for each session and each batch.
type workerPool struct {
	// wakeUps is unbuffered. Its receivers are the idle workers.
	wakeUps chan struct{}

	mutex    sync.Mutex
	queue    []func()
	isWaking bool
}

func newWorkerPool() *workerPool { return &workerPool{wakeUps: make(chan struct{})} }

// startJob never blocks.
func (p *workerPool) startJob(job func()) {
	p.mutex.Lock()
	p.queue = append(p.queue, job)
	p.unlockAndWake()
}

func (p *workerPool) unlockAndWake() {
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

func (p *workerPool) runWorker() {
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
func (p *workerPool) takeJob(wasWoken bool) (job func()) {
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
