// Command program uses what the runtime's tables and the rewritten jumps must still support.
package main

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
)

type node struct {
	next  *node
	value int
}

type guard struct{ recovered *any }

func (g guard) recoverDirectly() { *g.recovered = recover() }

// recoverIndirectly is inlined into the wrapper of its method value. Its callee must not stop the panic.
func (g guard) recoverIndirectly() { g.recoverDirectly() }

func runGuarded(getHandler func(guard) func(), run func()) (inner, outer any) {
	defer func() { outer = recover() }()
	defer getHandler(guard{&inner})()
	run()
	return nil, nil
}

// sumList grows the stack, and collects garbage and switches goroutines while the stack holds pointers.
func sumList(depth int) (sum int) {
	head := &node{&node{value: depth}, 1}
	if depth%500 == 0 {
		runtime.GC()
		runtime.Gosched()
	}
	if depth > 0 {
		sum = sumList(depth - 1)
	}
	for ; head != nil; head = head.next {
		switch {
		case head.value%3 == 0:
			continue
		case head.value%5 == 0:
			sum -= head.value
		default:
			sum += head.value
		}
	}
	return sum
}

func main() {
	var sums [4]int
	var running sync.WaitGroup
	for index := range sums {
		running.Go(func() { sums[index] = sumList(2000 + index) })
	}
	running.Wait()
	fmt.Println(sums)
	var missing *node
	for _, run := range []func(){
		func() { panic("explicit") }, func() { missing.value++ }, func() { sums[sums[0]]++ },
	} {
		fmt.Println(runGuarded(func(g guard) func() { return g.recoverDirectly }, run))
		fmt.Println(runGuarded(func(g guard) func() { return g.recoverIndirectly }, run))
	}
	stack := make([]byte, 4096)
	fmt.Println(strings.Contains(string(stack[:runtime.Stack(stack, false)]), "main.main"))
}
