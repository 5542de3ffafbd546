import { useLayoutEffect, useState } from "preact/hooks";

/** A value from outside the page's components, which they follow. */
export class Watched<T> {
  private watchers = new Set<(value: T) => void>();

  constructor(public value: T) {}

  set(value: T): void {
    this.value = value;
    this.watchers.forEach((watcher) => watcher(value));
  }

  /** For as long as the page lasts. */
  watch(watcher: (value: T) => void): void {
    this.watchers.add(watcher);
  }

  use(): T {
    const [value, setValue] = useState(this.value);
    useLayoutEffect(() => {
      this.watchers.add(setValue);
      setValue(this.value);
      return () => void this.watchers.delete(setValue);
    }, []);
    return value;
  }
}
