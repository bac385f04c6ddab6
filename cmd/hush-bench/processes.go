package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A run with several slices on one host has a child process for each. They meet at a barrier: a child
// writes one byte when its set-up is done, and starts its warm-up when it reads one byte. It stops if
// its standard input closes, so that it cannot outlive the parent.

// runChildren runs every slice, and returns the paths of their histories.
func (o *runOptions) runChildren(ctx context.Context, workloadPath string, progress io.Writer) (historyPaths []string, err error) {
	group, ctx := errgroup.WithContext(ctx)
	var barrier sync.WaitGroup
	barrier.Add(o.slice.Count)
	for index := range o.slice.Count {
		historyPaths = append(historyPaths, fmt.Sprintf("%s.%d", o.historyPath, index))
		arguments := []string{"run", workloadPath, "--child", fmt.Sprint("--slice=", index), fmt.Sprint("--slices=", o.slice.Count), "--history=" + historyPaths[index]}
		if o.inviteCode != "" {
			arguments = append(arguments, "--invite="+o.inviteCode)
		} else {
			arguments = append(arguments, "--dir="+o.clusterDirectory)
		}
		if o.downloadAddress != "" {
			arguments = append(arguments, "--download-server="+o.downloadAddress)
		}
		if o.profilePath != "" && index == 0 {
			arguments = append(arguments, "--cpu-profile="+o.profilePath)
		}
		if o.phasesPath != "" && index == 0 {
			arguments = append(arguments, "--phases="+o.phasesPath)
		}
		for _, override := range o.overrides {
			arguments = append(arguments, "--set="+override)
		}
		group.Go(func() error {
			if err := runChild(ctx, arguments, &barrier, progress); err != nil {
				return fmt.Errorf("slice %d: %w", index, err)
			}
			return nil
		})
	}
	return historyPaths, group.Wait()
}

func runChild(ctx context.Context, arguments []string, barrier *sync.WaitGroup, progress io.Writer) error {
	enterBarrier := sync.OnceFunc(barrier.Done)
	defer enterBarrier()
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.CommandContext(ctx, executable, arguments...)
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	child.Stderr, child.Cancel = progress, input.Close
	if err := child.Start(); err != nil {
		return err
	}
	token := make([]byte, 1)
	if _, err := output.Read(token); err == nil {
		enterBarrier()
		barrier.Wait()
		_, _ = input.Write(token) // It fails only if the child has exited, which Wait reports.
	}
	return child.Wait()
}

// attachToParent returns a child's context, and its side of the barrier.
func attachToParent(ctx context.Context) (context.Context, func(context.Context) error) {
	ctx, cancel := context.WithCancel(ctx)
	started := make(chan struct{})
	go func() {
		defer cancel()
		if _, err := os.Stdin.Read(make([]byte, 1)); err == nil {
			close(started)
			_, _ = io.Copy(io.Discard, os.Stdin)
		}
	}()
	return ctx, func(ctx context.Context) error {
		if _, err := os.Stdout.Write([]byte{'\n'}); err != nil {
			return err
		}
		select {
		case <-started:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
