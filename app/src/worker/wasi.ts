// The part of WASI that the engine uses: randomness, a clock, the standard streams and two files.

import type { Bytes } from "../protocol";

const [OK, BAD_DESCRIPTOR, IO_FAILED, NO_SPACE, NOT_SUPPORTED] = [0, 8, 29, 51, 52];
const [STDIN, STDOUT, STDERR, ROOT, FIRST_FILE] = [0, 1, 2, 3, 4];
const FROM_END = 2;

export class Wasi {
  memory!: WebAssembly.Memory;
  stdin: Bytes[] = [];
  stdout: Bytes[] = [];
  /** The engine seeks before each read or write, so one position serves both files. */
  private position = 0;

  constructor(private files: FileSystemSyncAccessHandle[]) {}

  importsFor(module: WebAssembly.Module): WebAssembly.Imports {
    const imports: Record<string, Record<string, (...numbers: never[]) => number>> = {};
    for (const { module: from, name } of WebAssembly.Module.imports(module)) {
      (imports[from] ??= {})[name] = (...numbers) => {
        if (from !== "wasi_snapshot_preview1") throw new Error(`the engine called ${name}`);
        try {
          return this.calls[name]?.(...numbers) ?? (name in this.calls ? OK : NOT_SUPPORTED);
        } catch (error) {
          return error instanceof DOMException && error.name === "QuotaExceededError" ? NO_SPACE : IO_FAILED;
        }
      };
    }
    return imports;
  }

  private calls: Record<string, (...numbers: never[]) => number | void> = {
    random_get: (at: number, length: number) => void crypto.getRandomValues(this.bytes(at, length)),
    clock_time_get: (clock: number, _precision: bigint, to: number) =>
      this.put64(to, Math.round(clock === 0 ? Date.now() : performance.now()) * 1e6),
    environ_sizes_get: (count: number, size: number) => [count, size].forEach((to) => this.put32(to, 0)),
    fd_prestat_get: (descriptor: number, to: number) => {
      if (descriptor !== ROOT) return BAD_DESCRIPTOR;
      this.put32(to, 0);
      this.put32(to + 4, "/".length);
    },
    fd_prestat_dir_name: (_root: number, to: number) => this.bytes(to, 1).set(new TextEncoder().encode("/")),
    path_open: (_root: number, _flags: number, path: number, length: number, ...rest: number[]) =>
      this.put32(rest.at(-1)!, FIRST_FILE + Number(new TextDecoder().decode(this.bytes(path, length)))),
    fd_fdstat_get: (_descriptor: number, to: number) => void this.bytes(to, 24).fill(0),
    fd_close: () => OK,
    fd_seek: (descriptor: number, offset: bigint, whence: number, to: number) => {
      this.position = Number(offset) + (whence === FROM_END ? this.file(descriptor).getSize() : 0);
      this.put64(to, this.position);
    },
    fd_filestat_set_size: (descriptor: number, size: bigint) => this.file(descriptor).truncate(Number(size)),
    fd_sync: (descriptor: number) => this.file(descriptor).flush(),
    fd_read: (descriptor: number, list: number, count: number, to: number) =>
      this.put32(to, this.read(descriptor, this.firstBuffer(list, count))),
    fd_write: (descriptor: number, list: number, count: number, to: number) =>
      this.put32(to, this.write(descriptor, this.firstBuffer(list, count))),
  };

  private read(descriptor: number, into: Bytes): number {
    if (descriptor !== STDIN) return this.advance(this.file(descriptor).read(into, { at: this.position }));
    const next = this.stdin.shift() ?? new Uint8Array();
    if (next.length > into.length) this.stdin.unshift(next.subarray(into.length));
    into.set(next.subarray(0, into.length));
    return Math.min(next.length, into.length);
  }

  private write(descriptor: number, bytes: Bytes): number {
    if (descriptor === STDOUT) this.stdout.push(bytes.slice());
    else if (descriptor === STDERR) console.error(new TextDecoder().decode(bytes));
    else {
      const count = this.file(descriptor).write(bytes, { at: this.position });
      // Where the disk is full and the quota is not, a browser may return a wrong count, and throw nothing.
      if (count !== bytes.length) throw new DOMException("a short write", "QuotaExceededError");
      this.advance(count);
    }
    return bytes.length;
  }

  private advance(count: number): number {
    this.position += count;
    return count;
  }

  private file(descriptor: number): FileSystemSyncAccessHandle {
    return this.files[descriptor - FIRST_FILE]!;
  }

  /** A read or a write may be short, so one of its buffers will do. */
  private firstBuffer(list: number, count: number): Bytes {
    const [at = 0, length = 0] = new Uint32Array(this.memory.buffer, list, 2 * count);
    return length > 0 || count <= 1 ? this.bytes(at, length) : this.firstBuffer(list + 8, count - 1);
  }

  private bytes(at: number, length: number): Bytes {
    return new Uint8Array(this.memory.buffer, at, length);
  }

  private put32(at: number, value: number): void {
    new DataView(this.memory.buffer).setUint32(at, value, true);
  }

  private put64(at: number, value: number): void {
    new DataView(this.memory.buffer).setBigUint64(at, BigInt(value), true);
  }
}
