package testutil

import (
	"flag"
	"runtime"
	"strconv"
)

// SetMinParallelism raises the default of -parallel, which is the number of cores, for a package whose
// parallel tests mostly wait for timers. Call it in TestMain, before m.Run.
func SetMinParallelism(testCount int) {
	PanicOnError(flag.Set("test.parallel", strconv.Itoa(max(testCount, runtime.GOMAXPROCS(0)))))
}
