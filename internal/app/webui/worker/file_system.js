// Implements the part of Node's fs module that Go's syscall package calls, on the origin private file system. Paths are absolute.

/** @typedef {{access: FileSystemSyncAccessHandle, referenceCount: number}} OpenFile */
/** @typedef {{path: string, file: OpenFile | null, position: number}} Descriptor The file is null for a directory. */

// Go refuses to open a file with a flag whose value is -1.
const constants = { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 64, O_EXCL: 128, O_TRUNC: 512, O_APPEND: -1, O_DIRECTORY: 65536 };
const firstFileDescriptor = 3;
/** @type {Record<string, string>} */
const errorCodes = {
  NotFoundError: 'ENOENT', TypeMismatchError: 'ENOTDIR', QuotaExceededError: 'ENOSPC',
  NoModificationAllowedError: 'EBUSY', InvalidModificationError: 'ENOTEMPTY',
};

/** @type {Map<number, Descriptor>} */
const descriptors = new Map();
/** @type {Map<string, OpenFile>} By path. A file has at most one access handle, which its descriptors share. */
const openFiles = new Map();
let nextDescriptorNumber = firstFileDescriptor;
/** @type {Promise<unknown>} The operations on paths run in sequence, because each takes several asynchronous steps. */
let lastPathOperation = Promise.resolve();

/** @param {string} code */
const createError = (code) => Object.assign(new Error(code), { code });
/** @param {any} error A DOMException's code is a number. */
const convertError = (error) => (typeof error.code === 'string' ? error : createError(errorCodes[error.name] ?? 'EIO'));

/**
 * @param {string} path
 * @returns {Promise<[FileSystemDirectoryHandle, string]>} The name is empty for the root.
 */
async function findParent(path) {
  const names = path.split('/').filter(Boolean);
  const name = names.pop() ?? '';
  let directory = await navigator.storage.getDirectory();
  for (const component of names) directory = await directory.getDirectoryHandle(component);
  return [directory, name];
}

/** @param {string} path */
async function findEntry(path) {
  const [directory, name] = await findParent(path);
  if (!name) return directory;
  return directory.getFileHandle(name).catch((error) => {
    if (error.name !== 'TypeMismatchError') throw error;
    return directory.getDirectoryHandle(name);
  });
}

/** @param {string} path */
function findOptionalEntry(path) {
  return findEntry(path).catch((error) => (error.name === 'NotFoundError' ? null : Promise.reject(error)));
}

/** @param {number | undefined} fileSize It is undefined for a directory. */
function buildStatus(fileSize) {
  const isDirectory = fileSize === undefined;
  return {
    dev: 0, ino: 0, mode: isDirectory ? 0o40700 : 0o100600, nlink: 1, uid: 0, gid: 0, rdev: 0, size: fileSize ?? 0, blksize: 4096, blocks: 0,
    atimeMs: 0, mtimeMs: 0, ctimeMs: 0, isDirectory: () => isDirectory,
  };
}

/** @param {string} path */
async function getStatus(path) {
  const file = openFiles.get(path);
  if (file) return buildStatus(file.access.getSize());
  const entry = await findEntry(path);
  return buildStatus(entry.kind === 'file' ? (await entry.getFile()).size : undefined);
}

/** @param {string} path */
async function removeEntry(path) {
  const [directory, name] = await findParent(path);
  await directory.removeEntry(name);
}

/**
 * @param {string} path
 * @param {number} flags
 * @returns {Promise<OpenFile | null>}
 */
async function openFile(path, flags) {
  const shared = openFiles.get(path);
  let entry = shared ? null : await (flags & constants.O_CREAT ? findOptionalEntry(path) : findEntry(path));
  if ((shared || entry) && flags & constants.O_EXCL) throw createError('EEXIST');
  if (shared) return shared;
  if (!entry) {
    const [directory, name] = await findParent(path);
    entry = await directory.getFileHandle(name, { create: true });
  }
  return entry.kind === 'file' ? { access: await entry.createSyncAccessHandle(), referenceCount: 0 } : null;
}

/** @param {number} number */
function getDescriptor(number) {
  const descriptor = descriptors.get(number);
  if (!descriptor) throw createError('EBADF');
  return descriptor;
}

/** @param {number} number */
function getAccess(number) {
  const { file } = getDescriptor(number);
  if (!file) throw createError('EISDIR');
  return file.access;
}

/**
 * @param {'read' | 'write'} operation
 * @param {number} number
 * @param {Uint8Array} buffer
 * @param {number} offset
 * @param {number} length
 * @param {number | null} position
 */
function transferBytes(operation, number, buffer, offset, length, position) {
  if (number < firstFileDescriptor && operation === 'write') return writeSync(number, buffer);
  const descriptor = getDescriptor(number);
  const size = getAccess(number)[operation](buffer.subarray(offset, offset + length), { at: position ?? descriptor.position });
  if (operation === 'write' && size !== length) throw createError('ENOSPC'); // Some browsers report a full quota in this way.
  if (position === null) descriptor.position += size;
  return size;
}

/**
 * Prints what the Go runtime writes to its standard streams, which is only a panic.
 * @param {number} _number
 * @param {Uint8Array} buffer
 */
function writeSync(_number, buffer) {
  console.error(new TextDecoder().decode(buffer));
  return buffer.length;
}

/** @type {Record<string, (...parameters: any[]) => Promise<unknown>>} */
const pathOperations = {
  async open(path, flags) {
    const file = await openFile(path, flags);
    if (file) {
      openFiles.set(path, file);
      file.referenceCount++;
      if (flags & constants.O_TRUNC) file.access.truncate(0);
    }
    descriptors.set(nextDescriptorNumber, { path, file, position: 0 });
    return nextDescriptorNumber++;
  },
  async close(number) {
    const { path, file } = getDescriptor(number);
    descriptors.delete(number);
    if (file && --file.referenceCount === 0) {
      openFiles.delete(path);
      file.access.close();
    }
  },
  stat: getStatus,
  lstat: getStatus,
  unlink: removeEntry,
  rmdir: removeEntry,
  async readdir(path) {
    const entry = await findEntry(path);
    if (entry.kind === 'file') throw createError('ENOTDIR');
    const names = [];
    for await (const name of entry.keys()) names.push(name);
    return names;
  },
  async mkdir(path) {
    if (await findOptionalEntry(path)) throw createError('EEXIST');
    const [directory, name] = await findParent(path);
    await directory.getDirectoryHandle(name, { create: true });
  },
  async rename(oldPath, newPath) {
    const entry = await findEntry(oldPath);
    if (entry.kind !== 'file') throw createError('ENOSYS');
    await entry.move(...await findParent(newPath));
  },
};

/** @type {Record<string, (...parameters: any[]) => unknown>} */
const synchronousOperations = {
  read: transferBytes.bind(null, 'read'),
  write: transferBytes.bind(null, 'write'),
  fstat: (number) => buildStatus(getDescriptor(number).file?.access.getSize()),
  fsync: (number) => getDescriptor(number).file?.access.flush(), // No call syncs a directory.
  ftruncate: (number, size) => getAccess(number).truncate(size),
};
for (const name of ['chmod', 'fchmod', 'chown', 'fchown', 'lchown', 'link', 'symlink', 'readlink', 'truncate', 'utimes']) {
  synchronousOperations[name] = () => { throw createError('ENOSYS'); };
}

/**
 * @template T
 * @param {() => Promise<T>} operation
 */
function queuePathOperation(operation) {
  const result = lastPathOperation.then(operation);
  lastPathOperation = result.catch(() => {});
  return result;
}

/** @type {Record<string, unknown>} Each operation's last parameter is a callback, which takes an error and a result. */
const fs = { constants, writeSync };
for (const [name, operation] of Object.entries(pathOperations)) {
  fs[name] = (/** @type {any[]} */ ...parameters) => {
    const callback = parameters.pop();
    queuePathOperation(() => operation(...parameters)).then((value) => callback(null, value), (error) => callback(convertError(error)));
  };
}
for (const [name, operation] of Object.entries(synchronousOperations)) {
  fs[name] = (/** @type {any[]} */ ...parameters) => {
    const callback = parameters.pop();
    let result;
    try {
      result = operation(...parameters);
    } catch (error) {
      return callback(convertError(error));
    }
    callback(null, result);
  };
}
Object.assign(globalThis, { fs });
