// URLs of bytes in memory, which end with the component that shows them.

import { useLayoutEffect, useState } from '../shared/vendor/hooks.js';

/**
 * Returns the URL of the newest result of loadBlob, or undefined before the first.
 * @param {() => Promise<Blob | undefined> | Blob | undefined} loadBlob Its type must be a raster image or audio, because the URL has
 *   the page's origin.
 * @param {unknown[]} dependencies A change calls loadBlob again.
 */
export function useBlobURL(loadBlob, dependencies) {
  const [url, setURL] = useState(/** @type {string | undefined} */ (undefined));
  useLayoutEffect(() => {
    let isCurrent = true;
    // A read fails if its message was deleted or the client has stopped, and the event stream reports both.
    Promise.resolve(loadBlob()).then((blob) => isCurrent && blob && setURL(URL.createObjectURL(blob)), () => {});
    return () => { isCurrent = false; };
  }, dependencies);
  useLayoutEffect(() => () => { if (url) URL.revokeObjectURL(url); }, [url]);
  return url;
}
