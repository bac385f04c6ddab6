//go:build !amd64 || purego

package curvebatch

const noKernelText = "curvebatch: kernel called although activeBackend is libraryBackend"

func detectBackend() backend { return libraryBackend }

func addElements(_, _, _ *element)                                           { panic(noKernelText) }
func subtractElements(_, _, _ *element)                                      { panic(noKernelText) }
func multiplyElements(_, _, _ *element)                                      { panic(noKernelText) }
func squareElement(_, _ *element, _ int)                                     { panic(noKernelText) }
func runLadder(_, _, _ *element, _ *[4]vector)                               { panic(noKernelText) }
func doublePoint(_ *point, _ int)                                            { panic(noKernelText) }
func addAffinePoint(_ *point, _ *affinePoint)                                { panic(noKernelText) }
func addCachedPoint(_ *point, _ *cachedPoint)                                { panic(noKernelText) }
func selectAffinePoint(_ *affinePoint, _ *[2]affinePoint, _, _ *digitVector) { panic(noKernelText) }

func prefetchEntry(*combEntry) { panic(noKernelText) }

func compressBlocksAVX512(*[8]vector, *[laneCount][64]byte, *byte, int) { panic(noKernelText) }
