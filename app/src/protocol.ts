// What passes between the page, the worker and the engine. `protocol.rs` and `view.rs` in `crates/app` explain it.

export interface Chat {
  kind: "mission" | "contact" | "sos";
  name: string;
}

export type Request =
  | { scan: { width: number } }
  | { join: { invite: string; secret: string; passkey: string | null } }
  | { unlock: { secret: string } }
  | { lock: object }
  | { erase: object }
  | { prefer: Preferences }
  | { sos: { text: string; fix?: Fix } }
  | { end_sos: { text: string } }
  | { check_in: { chat: Chat; fix: Fix } }
  | { take_back: { chat: Chat; number: number; text: string } }
  | { look: { search: string; lists_orders: boolean; chat: Chat | null } & Stretch }
  | { send: { chat: Chat; text: string; reply_to?: string; ask_ack: boolean; draft?: number } }
  | { send_again: { chat: Chat; number: number } }
  | { withdraw: { chat: Chat; number: number } }
  | { dismiss: { chat: Chat; number: number } }
  | { keep: { chat: Chat; written: Written } }
  | { attach: { draft: number; file: Pick<NamedFile, "name" | "media_type" | "bytes"> } }
  | { add_piece: { draft: number } }
  | { detach: { draft: number } }
  | { stop: { id: string } }
  | { want_file: { file: number; is_wanted: boolean } }
  | { fetch_unasked: { is_on: boolean } }
  | { read_piece: { file: number; index: number } }
  | { remove_file: { file: number } }
  | { thumbnail: { chat: Chat; number: number; index: number } }
  | { acknowledge: { chat: Chat; number: number } }
  | { mark_read: { chat: Chat; numbers: number[] } }
  | { fetch: { chat: Chat; number: number } }
  | { forget: { chat: Chat; through: number; takes_unread: boolean } }
  | { redial: object }
  | { wake: { token: string | null } };

export interface Preferences {
  lock_after_s: number;
  keep_for_s: number;
  sos_to: Chat[];
  sos_has_position: boolean;
}

export interface Position {
  lat: number;
  lon: number;
  accuracy?: number;
  at?: number;
}

export interface Fix {
  lat: number;
  lon: number;
  accuracy: number;
  age_ms: number;
}

export interface Stretch {
  anchor: number;
  before: number;
  after: number;
}

export interface Written {
  message: { text?: string; reply_to?: string; ask_ack?: boolean };
  file_names: string[];
  refusal?: string;
}

export type View =
  | { screen: "welcome" }
  | { screen: "locked"; passkey: string | null; sends_sos: boolean; has_sos_failed: boolean }
  | { screen: "joining"; link: Link; is_refused: boolean }
  | ({ screen: "home" } & Home)
  | { screen: "revoked" }
  | { screen: "failed"; why: string };

export interface Home {
  name: string;
  link: Link;
  unsent: number;
  unread: number;
  is_woken: boolean;
  fetches_unasked: boolean;
  preferences: Preferences;
  sos_reach: Names;
  open_sos: OpenSos | null;
  has_unsent_sos: boolean;
  chats: Row[];
  has_more_chats: boolean;
  found: Found[];
  has_found_more: boolean;
  elsewhere: Elsewhere[];
  refused: Chat[];
  open: Open | null;
}

export interface Names {
  names: string[];
  more: number;
}

export interface OpenSos {
  tone: Tone;
  takers: [string, string | null][];
}

export interface Found {
  chat: Chat;
  number: number;
  entry: Entry;
  call: Call | null;
  lapse: Lapse | null;
  answers: [number, number] | null;
}

export type Lapse = "sure" | "maybe";

export interface Link {
  state: string;
  detail: string | null;
  last_up_to_date: number | null;
}

export interface Row {
  chat: Chat;
  count: number;
  unread: number;
  call: Call | null;
  is_held: boolean;
  last: Entry | null;
  tone: Tone | null;
  givers: Names;
}

export interface Elsewhere {
  first: Row;
  names: string[];
  more: number;
  unread: number;
}

export type Call =
  "sos" | "urgent" | "acknowledge" | "unstopped" | "stopped_late" | "unsent" | "undelivered" | "unsure" | "unread";

export interface Open {
  chat: Chat;
  reach: number;
  members: string[];
  givers: Names;
  is_held: boolean;
  awaits_sender: boolean;
  count: number;
  unread: number;
  calls: [Call, number][];
  entries: Shown[];
  written: Written;
  written_quote: Entry | null;
}

export interface Shown {
  number: number;
  entry: Entry;
  is_unread: boolean;
  follows_gap: boolean;
  quote: Entry | null;
  fates: Fate[];
  files: ShownFile[];
  lapse: Lapse | null;
  can_reply: boolean;
  can_ack: boolean;
  can_leave: boolean;
  can_dismiss: boolean;
  is_kept: boolean;
}

export interface ShownFile {
  state: string;
  done_bytes: number;
  fates: Fate[];
}

export interface NamedFile {
  name: string;
  media_type: string;
  bytes: number;
  number: number | null;
  has_thumbnail: boolean;
}

export interface Entry {
  at: number;
  sent_after?: number;
  expires_at?: number;
  id?: string;
  from?: string;
  message: {
    text?: string;
    reply_to?: string;
    ack?: string;
    ask_ack?: true;
    sos?: true;
    taken_up?: true;
    by?: string;
    position?: Position;
  };
  attachment?: Attachment;
  files?: NamedFile[];
  notice?: { reason: string; count: number; at_least: boolean; may_be_elsewhere?: boolean };
  late?: true;
  maybe_late?: true;
  urgent?: true;
  own_ack?: string;
  is_sent_again?: true;
  is_taken_back?: true;
  is_from_removed_phone?: true;
  late_stop?: "calling" | "dismissed";
}

export interface Attachment {
  bytes: number;
  extension: string;
}

export interface Fate {
  tone: Tone;
  state: string;
  names: string[];
}

export type Tone = "failed" | "unsure" | "waiting" | "replaced" | "sent" | "delivered" | "acknowledged";

export type Bytes = Uint8Array<ArrayBuffer>;

export interface ToWorker {
  id: number;
  request: Request;
  bytes: Bytes;
}

export type FromWorker = { view: View } | { id: number; refusal: string | null; bytes: Bytes };

export type Input =
  | { connected: { link: number } }
  | { received: { link: number; length: number } }
  | { closed: { link: number } }
  | { asked: { id: number; request: Request; length: number } };

export type Effect =
  | { kind: "dial"; link: number; url: string }
  | { kind: "transmit"; link: number; length: number }
  | { kind: "hang_up"; link: number }
  | { kind: "answer"; id: number; refusal: string | null; length: number };

export interface Outcome {
  effects: Effect[];
  view: View | null;
  wait_ms: number;
}
