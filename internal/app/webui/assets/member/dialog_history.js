// Back closes a dialog only if it stays within the page. The home view can be the page's first history entry,
// so a dialog over that view has an entry of its own.

import { state } from './state.js';

/** Whether the page has called history.back(), and awaits its popstate event. Adding an entry would race with it. */
let isRemovalPending = false;

export function isDialogEntryRemovalPending() {
  return isRemovalPending;
}

/** Handles a popstate event, and returns whether updateDialogEntry caused it. */
export function finishDialogEntryRemoval() {
  const wasPending = isRemovalPending;
  isRemovalPending = false;
  return wasPending;
}

/** Adds or removes the entry, to match the open dialogs. */
export function updateDialogEntry() {
  if (isRemovalPending || (history.state?.view ?? 'home') !== 'home') return;
  const hasDialog = Boolean(document.querySelector('dialog[open]')), hasEntry = Boolean(history.state?.isDialog);
  if (hasDialog && !hasEntry) history.pushState({ view: 'home', isDialog: true }, '');
  // Erasing a locked profile reloads the page, and a traversal could cancel that. restoreRoute removes the entry instead.
  if (hasEntry && !hasDialog && state.isLoaded) {
    isRemovalPending = true;
    history.back();
  }
}
