// A photo at the size of the screen, or enlarged.

import { renderButton } from '../shared/controls.js';
import { openDialog } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { useLayoutEffect, useRef, useState } from '../shared/vendor/hooks.js';
import { h } from '../shared/vendor/preact.js';
import { hasFile, renderTransfer, saveFile, usePhotoURL } from './attachment.js';
import { findMessage } from './state.js';
import { strings } from './strings/index.js';
/** @import { AttachmentProps } from './attachment.js' */

/** @param {string} id A message of the open chat. The dialog follows its download, its deletion and its timer. */
export function openPhotoViewer(id) {
  return openDialog(strings.attachmentKinds.photo, () => {
    const { attachment, text = '' } = findMessage(id) ?? {};
    if (!attachment) return h('p', {}, strings.errors.not_found);
    const props = { id, attachment };
    return [
      h(ZoomablePhoto, props), renderTransfer(props), text && h('p', { class: 'message-text' }, renderText(text)),
      hasFile(attachment) && renderButton(strings.saveFile, () => saveFile(props)),
    ];
  });
}

/** @param {AttachmentProps} props A tap enlarges it around the tapped point. */
function ZoomablePhoto(props) {
  const src = usePhotoURL(props), ref = useRef(/** @type {HTMLDivElement | null} */ (null));
  /** The point to center, as fractions of the photo's sides. It is null while the photo fits the screen. */
  const [center, setCenter] = useState(/** @type {{x: number, y: number} | null} */ (null));
  useLayoutEffect(() => {
    const frame = ref.current;
    if (!center || !frame) return;
    frame.scrollTo(center.x * frame.scrollWidth - frame.clientWidth / 2, center.y * frame.scrollHeight - frame.clientHeight / 2);
  }, [center]);
  /** @param {MouseEvent} event */
  const onClick = ({ offsetX, offsetY, target }) => {
    const { clientWidth, clientHeight } = /** @type {Element} */ (target);
    setCenter(center ? null : { x: offsetX / clientWidth, y: offsetY / clientHeight });
  };
  const { width = 1, height = 1 } = props.attachment, style = { '--aspect-ratio': String(width / height) };
  return h('div', { ref, class: 'photo-viewer', 'data-is-zoomed': Boolean(center) || undefined, style },
    src && h('button', { 'aria-label': strings.zoomPhoto, 'aria-pressed': Boolean(center), onClick },
      h('img', { src, alt: strings.attachmentKinds.photo })));
}
