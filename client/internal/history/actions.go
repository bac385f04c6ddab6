package history

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

// An action has a target, and no position. Changing one costs a few seeks, however many its target has.

// PutAction stores action, or replaces it. annotations are those of its target, and self is this member's key.
func (l Log) PutAction(action update.Update, annotations *projection.Annotations, self [32]byte) {
	l.changeAction(action, annotations, self, func() { l.DB.PutValue(l.buildKey(action), &Entry{Update: action}) })
}

// DeleteAction undoes PutAction.
func (l Log) DeleteAction(action update.Update, annotations *projection.Annotations, self [32]byte) {
	l.changeAction(action, annotations, self, func() { l.DB.Delete(l.buildKey(action)) })
}

func (l Log) changeAction(action update.Update, annotations *projection.Annotations, self [32]byte, change func()) {
	if previous := l.FindCountedAction(action); previous != nil {
		annotations.RemoveAction(previous.Update, self)
	}
	change()
	if action.Kind == update.KindDeletion {
		l.addActions(l.buildActionPrefix(action.Target, update.KindDeletion), annotations, self)
	} else if next := l.FindCountedAction(action); next != nil {
		annotations.AddAction(next.Update, self)
	}
}

// FindCountedAction returns the action that counts among those with the target, the kind and the author of action, or nil.
func (l Log) FindCountedAction(action update.Update) *Entry {
	for entry := range database.ScanValues[Entry](l.DB, selectDescending(l.buildStreamPrefix(action))) {
		if !entry.IsVoid {
			return entry
		}
	}
	return nil
}

// FindLastAction is FindCountedAction, but can return a void action.
func (l Log) FindLastAction(action update.Update) *Entry {
	return l.findFirst(selectDescending(l.buildStreamPrefix(action)))
}

// Annotate returns the result of projection.Annotate for target. It reads only each author's last actions.
func (l Log) Annotate(target update.Reference, self [32]byte) (annotations projection.Annotations) {
	l.addActions(l.buildTargetPrefix(target), &annotations, self)
	return annotations
}

func (l Log) addActions(prefix []byte, annotations *projection.Annotations, self [32]byte) {
	for _, last := range l.listLastOfStreams(prefix) {
		if !last.IsVoid {
			annotations.AddAction(last, self)
		} else if counted := l.FindCountedAction(last); counted != nil {
			annotations.AddAction(counted.Update, self)
		}
	}
}

// ListActions returns the actions on target that have one of kinds, by kind, author and sequence number.
func (l Log) ListActions(target update.Reference, kinds ...update.Kind) (actions []update.Update) {
	for _, kind := range kinds {
		actions = append(actions, l.listUpdates(store.SelectPrefix(l.buildActionPrefix(target, kind)))...)
	}
	return actions
}

func (l Log) buildActionPrefix(target update.Reference, kind update.Kind) []byte {
	return append(l.buildTargetPrefix(target), byte(kind))
}

// HasDeletion reports whether target is deleted for everyone, whether or not the log has it.
func (l Log) HasDeletion(target update.Reference) bool {
	return projection.Annotate(l.ListActions(target, update.KindDeletion), [32]byte{}).IsDeleted()
}
