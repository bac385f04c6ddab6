package curvebatch

import "sync"

const (
	// chunkSize is the number of inputs that share one inversion.
	chunkSize       = 128
	vectorsPerChunk = chunkSize / laneCount
)

// A workspace holds the operands of the kernels. It is pooled, not on the stack,
// because the allocator aligns a pointer-free object of this size to a cache
// line. Alignment affects speed only.
type workspace struct {
	// Results are the fractions x/z and y/z until divideByZ is called.
	x, y, z     [vectorsPerChunk]element
	scratch     [vectorsPerChunk]element
	sum         point
	addend      cachedPoint
	combAddends [2 * maxBlockCount]affinePoint
	hasher      laneHasher
	swapBits    [4]vector
	digits      [windowCount]digitVector

	secretScalars, nonces [chunkSize]scalar
	noncePrefixes         [laneCount][32]byte
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace() *workspace { return workspacePool.Get().(*workspace) }

// release erases the secrets in w and returns it to the pool.
func (w *workspace) release() {
	*w = workspace{}
	workspacePool.Put(w)
}

// divideByZ divides the first itemCount lanes of each numerator by those of w.z.
// Division by zero gives zero.
func (w *workspace) divideByZ(itemCount int, numerators ...*[vectorsPerChunk]element) {
	z := w.z[:(itemCount+laneCount-1)/laneCount]
	invertElements(z, w.scratch[:])
	for _, numerator := range numerators {
		for i := range z {
			multiplyElements(&numerator[i], &numerator[i], &z[i])
		}
	}
}
