// The entry point of the member's page.

import { renderBrand } from '../shared/controls.js';
import { setLanguage } from '../shared/locale.js';
import { renderPage, startPage } from '../shared/page.js';
import { watchPlatform } from '../shared/platform.js';
import { h } from '../shared/vendor/preact.js';
import { renderBanners } from './banners.js';
import { renderConversation } from './conversation.js';
import { updateDialogEntry } from './dialog_history.js';
import { loadSession, showDisconnection, watchIdleTime } from './events.js';
import { watchFileTransfers } from './file_sending.js';
import { renderHome, showOpenedLink } from './home.js';
import { renderLinks } from './links.js';
import { adoptLink, watchOtherTabs } from './opened_link.js';
import { renderReports } from './reports.js';
import { renderRequests } from './requests.js';
import { reportActivity, watchVisibility } from './screen_lock.js';
import { captureScroll, watchInput } from './scroll.js';
import { renderSettings } from './settings.js';
import { renderSetup } from './setup.js';
import { renderSidebar } from './sidebar.js';
import { state } from './state.js';
import { findOpeningChatId, handleTraversal, markVisibleRead } from './store.js';
import { describeError, strings } from './strings/index.js';
import { phoneWidthQuery, touchQuery, watchKeyboard, watchTouches } from './touch.js';

const views = {
  home: renderHome, conversation: renderConversation, requests: renderRequests, links: renderLinks, reports: renderReports,
  settings: renderSettings,
};

function renderContent() {
  const { session, overview, view } = state;
  const unreadCount = overview.conversations.reduce((sum, { is_muted, unread_count, unread_mention_count = 0 }) =>
    sum + (is_muted ? unread_mention_count : unread_count), overview.request_count);
  document.title = unreadCount ? `(${unreadCount}) Hush` : 'Hush';
  if (session && !state.disconnection && (session.phase !== 'open' || state.newPassphrase)) return renderSetup(session);
  return h('div', { class: 'application', 'data-view': view },
    renderBanners(),
    !state.isLoaded && !state.disconnection &&
      h('div', { class: 'splash' }, renderBrand('Hush'), h('progress', { 'aria-label': strings.loading })),
    state.isLoaded && [renderSidebar(),
      h('main', { key: state.chat?.id ?? view, inert: Boolean(state.chat && findOpeningChatId()) }, views[view]())]);
}

adoptLink();
setLanguage('');
startPage({ renderContent, describeError, captureScroll, onDialogsChange: updateDialogEntry });
watchInput(markVisibleRead);
watchInput(reportActivity);
watchVisibility(loadSession);
watchIdleTime();
watchPlatform(renderPage);
watchTouches();
watchKeyboard();
watchFileTransfers();
watchOtherTabs(showOpenedLink);
for (const query of [phoneWidthQuery, touchQuery]) query.addEventListener('change', renderPage);
// A link that is opened in a running page changes only the fragment, which also causes this event.
addEventListener('popstate', () => (adoptLink() ? showOpenedLink() : handleTraversal()));
renderPage();
loadSession().catch(showDisconnection);
