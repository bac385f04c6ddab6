// The link with which the page was opened. It is in the URL's fragment, which browsers do not send, and the page removes it from there.

const storageKey = 'link';
const tabChannel = new BroadcastChannel('link');

/** Moves a link from the address bar to this tab's storage, where it survives a reload. Only the client parses it. */
export function adoptLink() {
  if (!/^#hush/i.test(location.hash)) return false;
  sessionStorage.setItem(storageKey, location.href);
  history.replaceState(null, '', '/');
  return true;
}

export function getOpenedLink() {
  return sessionStorage.getItem(storageKey) ?? '';
}

/** Returns the link, and erases it. */
export function takeOpenedLink() {
  const link = getOpenedLink();
  sessionStorage.removeItem(storageKey);
  return link;
}

/** Gives the link to the tab that has the profile, which this one cannot open. */
export function handOverLink() {
  if (getOpenedLink()) tabChannel.postMessage(getOpenedLink());
}

/** @param {() => void} onLink It runs once this tab has adopted the link of another. */
export function watchOtherTabs(onLink) {
  tabChannel.onmessage = ({ data }) => {
    sessionStorage.setItem(storageKey, String(data));
    onLink();
  };
}
