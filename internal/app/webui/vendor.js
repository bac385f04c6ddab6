// Copies the pinned npm packages into assets/shared/vendor, so that building hush needs no Node.js. With --check, it only compares.

import { readFileSync, writeFileSync } from 'node:fs';

const outputDirectory = 'assets/shared/vendor';
/** The source of each file. */
const sourcePaths = {
  'preact.js': 'preact/dist/preact.mjs',
  'hooks.js': 'preact/hooks/dist/hooks.mjs',
  'qr_decode.js': 'qr/decode.js',
  'qr.js': 'qr/index.js',
  'linkify.js': 'linkifyjs/dist/linkify.mjs',
};
const licensePaths = { preact: 'LICENSE', qr: 'LICENSE-MIT', linkifyjs: 'LICENSE' };

const readPackageFile = (path) => readFileSync(`node_modules/${path}`, 'utf8');

/** Makes imports name the copies. An import map would need an inline script, which the Content-Security-Policy forbids. */
function rewriteImports(source) {
  return source.replace('from"preact"', 'from"./preact.js"').replace("from './index.js'", "from './qr.js'")
    .replace(/^\/\/# sourceMappingURL=.*\n?/m, '');
}

function formatLicense([name, path]) {
  const { version } = JSON.parse(readPackageFile(`${name}/package.json`));
  return `\n==== ${name}@${version}: ${path} ====\n\n${readPackageFile(`${name}/${path}`)}`;
}

const files = Object.entries(sourcePaths).map(([name, path]) => [name, rewriteImports(readPackageFile(path))]);
for (const [name, expected] of [...files, ['LICENSES.txt', Object.entries(licensePaths).map(formatLicense).join('')]]) {
  const path = `${outputDirectory}/${name}`;
  if (!process.argv.includes('--check')) writeFileSync(path, expected);
  else if (readFileSync(path, 'utf8') !== expected) throw new Error(`${path} differs from its package: run "npm run vendor"`);
}
