package transport

import "context"

// A partition can cut a node off from the nodes that it needs, while its own callers still reach it.
// Their failure detectors see nothing, so the node itself must tell them.

// IsIsolatedFrom reports whether nodeNames has other nodes than this one, and all of those are suspected.
func (p *Pool) IsIsolatedFrom(nodeNames []string) (isIsolated bool) {
	for _, name := range nodeNames {
		if name == p.NodeName {
			continue
		}
		if link, err := p.getLink(name); err == nil && !link.probe() {
			return false
		}
		isIsolated = true
	}
	return isIsolated
}

type isolationHandlerKey struct{}

// WithIsolationHandler returns a context under which Hedge and Call call handle, possibly many times,
// while this node is isolated from their candidates. They keep trying, because the candidates may be at fault.
func WithIsolationHandler(ctx context.Context, handle func()) context.Context {
	return context.WithValue(ctx, isolationHandlerKey{}, handle)
}

func (p *Pool) reportIsolation(ctx context.Context, nodeNames []string) {
	if handle, found := ctx.Value(isolationHandlerKey{}).(func()); found && p.IsIsolatedFrom(nodeNames) {
		handle()
	}
}
