//go:build !amd64 || purego

package curvebatch

const (
	useIFMA      = false
	noKernelText = "curvebatch: kernel called although useIFMA is false"
)

func addElements(_, _, _ *element)                                         { panic(noKernelText) }
func subtractElements(_, _, _ *element)                                    { panic(noKernelText) }
func multiplyElements(_, _, _ *element)                                    { panic(noKernelText) }
func squareElement(_, _ *element, _ int)                                   { panic(noKernelText) }
func runLadder(_, _, _ *element, _ *[4]vector)                             { panic(noKernelText) }
func doublePoint(*point, int)                                              { panic(noKernelText) }
func addAffinePoint(*point, *affinePoint)                                  { panic(noKernelText) }
func addCachedPoint(*point, *cachedPoint)                                  { panic(noKernelText) }
func selectAffinePoint(*affinePoint, *[2]affinePoint, *digitVector, uint8) { panic(noKernelText) }
func selectCachedPoint(*cachedPoint, *[8]cachedPoint, *digitVector)        { panic(noKernelText) }
