// scripts/build-web copies wasm_exec.js from the Go distribution.

declare global {
  class Go {
    importObject: WebAssembly.Imports;
    run(instance: WebAssembly.Instance): Promise<void>;
  }
  interface FileSystemFileHandle {
    move(directory: FileSystemDirectoryHandle, name: string): Promise<void>;
  }
}

export {};
