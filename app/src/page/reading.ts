// Which entries of the open conversation are in sight. Only those count as read.

import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Open } from "../protocol";
import { suggest } from "./engine";

const NEAR_END_PIXELS = 60;
/** How much of the box a long text gets when she is taken to it. More than `shows` asks for. */
const TEXT_SHARE = 0.6;

const numberOf = (item: HTMLElement) => Number(item.dataset.number);
const itemsIn = (box: HTMLElement) => [...box.querySelectorAll<HTMLElement>("[data-number]")];
/** A name, flags and a quote come before it, and may fill all that a keyboard leaves. */
const textOf = (item: HTMLElement) => item.querySelector(".text") ?? item;

/** Half of it will do, or half of the box if it is higher than that. */
function shows(box: DOMRect, item: DOMRect): boolean {
  const height = Math.min(box.bottom, item.bottom) - Math.max(box.top, item.top);
  return height > Math.min(box.height, item.height) / 2;
}

/** Where to scroll to for an entry: a little above its start, unless its text would then not show. */
function placeOf(box: HTMLElement, item: HTMLElement): number {
  const text = textOf(item).getBoundingClientRect();
  const textTop = item.offsetTop + text.top - item.getBoundingClientRect().top;
  const least = textTop + Math.min(text.height, box.clientHeight * TEXT_SHARE) - box.clientHeight;
  return Math.max(item.offsetTop - Math.min(NEAR_END_PIXELS, box.clientHeight / 4), Math.ceil(least));
}

/** Opens at `start` or the first unread entry, and follows new ones from the end. `load` asks for one that is not shown. */
export function useReading({ chat, entries }: Open, load: (number: number) => void, start = 0) {
  const scroller = useRef<HTMLDivElement>(null);
  const isAtEnd = useRef(true);
  const marked = useRef("");
  const goal = useRef(start);
  /** An entry that keeps its height on the screen when the list next grows. */
  const held = useRef<{ item: HTMLElement; top: number; count: number } | undefined>(undefined);
  /** Urgent ones since her last touch that call her only until they have shown. She may have been looking away. */
  const pinned = useRef(new Set<number>()).current;
  entries
    .filter((it) => it.is_unread && it.entry.message.ask_ack && !it.can_ack && it.lapse !== "sure")
    .forEach((it) => pinned.add(it.number));
  const [inSight, setInSight] = useState<number[]>([]);
  const unread = new Set(entries.filter((it) => it.is_unread).map((it) => it.number));

  function review(): void {
    const box = scroller.current;
    if (!box || document.hidden) return;
    isAtEnd.current = box.scrollHeight - box.scrollTop - box.clientHeight < NEAR_END_PIXELS;
    const frame = box.getBoundingClientRect();
    const shown = itemsIn(box)
      .filter((item) => [item, textOf(item)].every((part) => shows(frame, part.getBoundingClientRect())))
      .map(numberOf);
    setInSight((before) => (String(before) === String(shown) ? before : shown));
    const numbers = document.querySelector("dialog[open]") ? [] : shown.filter((number) => unread.has(number));
    if (numbers.length > 0 && String(numbers) !== marked.current) suggest({ mark_read: { chat, numbers } });
    marked.current = String(numbers);
  }

  function follow(): void {
    const box = scroller.current;
    if (!box || document.hidden) return;
    if (held.current && held.current.count !== entries.length) {
      const { item, top } = held.current;
      if (item.isConnected) box.scrollTop += item.getBoundingClientRect().top - top;
      held.current = undefined;
      return review();
    }
    const sought = itemsIn(box).find((item) => numberOf(item) === goal.current);
    if (sought || isAtEnd.current) {
      const isNew = (number: number) => unread.has(number) || pinned.has(number);
      const isAhead = (item: HTMLElement) => Math.max(item.offsetTop, placeOf(box, item) + 1) >= box.scrollTop;
      const isNext = (item: HTMLElement) => isNew(numberOf(item)) && isAhead(item);
      const stop = sought ?? itemsIn(box).find(isNext);
      box.scrollTop = stop ? placeOf(box, stop) : box.scrollHeight;
      if (sought) goal.current = 0;
    }
    review();
  }

  function goTo(number: number): void {
    goal.current = number;
    if (entries.some((it) => it.number === number)) follow();
    else load(number);
  }

  /** For before entries are loaded beside this one. A browser keeps no place by itself at the top of a box. */
  function hold(number: number): void {
    const item = itemsIn(scroller.current!).find((it) => numberOf(it) === number);
    held.current = item && { item, top: item.getBoundingClientRect().top, count: entries.length };
  }

  const latest = useRef(follow);
  latest.current = follow;
  useLayoutEffect(follow, [entries]);
  useEffect(() => {
    const [again, ending] = [() => latest.current(), new AbortController()];
    // The keyboard changes the box's height, and a picture its content's. Following can change it again.
    const observer = new ResizeObserver(() => requestAnimationFrame(again));
    if (scroller.current) [scroller.current, ...scroller.current.children].forEach((it) => observer.observe(it));
    // A dialog's `close` does not bubble.
    for (const event of ["visibilitychange", "close"])
      document.addEventListener(event, again, { capture: true, signal: ending.signal });
    for (const event of ["pointerdown", "keydown"])
      document.addEventListener(event, () => pinned.clear(), { signal: ending.signal });
    return () => {
      observer.disconnect();
      ending.abort();
    };
  }, []);
  return { scroller, review, inSight, goTo, hold };
}
