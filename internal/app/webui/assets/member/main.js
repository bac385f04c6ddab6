// The entry point of the member's page.

import { setLanguage } from '../shared/locale.js';
import { startPage } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { renderBanners } from './banners.js';
import { renderConversation } from './conversation.js';
import { loadSession, showDisconnection } from './events.js';
import { renderHome, showOpenedLink } from './home.js';
import { renderLinks } from './links.js';
import { adoptLink } from './opened_link.js';
import { renderReports } from './reports.js';
import { renderRequests } from './requests.js';
import { captureScroll, watchInput } from './scroll.js';
import { renderSettings } from './settings.js';
import { renderSetup } from './setup.js';
import { renderSidebar } from './sidebar.js';
import { state } from './state.js';
import { markVisibleRead, restoreRoute } from './store.js';
import { describeError } from './strings/index.js';

const views = { home: renderHome, conversation: renderConversation, requests: renderRequests, links: renderLinks, reports: renderReports, settings: renderSettings };

function renderContent() {
  const { session, overview, view } = state;
  const unreadCount = overview.conversations.reduce((sum, { unread_count }) => sum + unread_count, overview.request_count);
  document.title = unreadCount ? `(${unreadCount}) Hush` : 'Hush';
  if (session && (session.phase !== 'open' || state.newPassphrase)) return renderSetup(session);
  return h('div', { class: 'application', 'data-view': view },
    renderBanners(),
    state.isLoaded && [renderSidebar(), h('main', { key: state.chat?.id ?? view }, views[view]())]);
}

adoptLink();
setLanguage('');
startPage({ renderContent, describeError, captureScroll });
watchInput(markVisibleRead);
// A link that is opened in a running page changes only the fragment, which also causes this event.
addEventListener('popstate', () => (adoptLink() ? showOpenedLink() : restoreRoute()));
loadSession().catch(showDisconnection);
