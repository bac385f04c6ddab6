// scripts/build-web prepends these constants to service_worker.js.

/** Identifies the release's files. */
declare const releaseID: string;
/** The SHA-256 of each file in hexadecimal, by its URL's path. */
declare const releaseDigests: Record<string, string>;
