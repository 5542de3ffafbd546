//! From empty to joined, from locked to open, and from revoked to wiped.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use postern_app_store::{Files, Vault};
use postern_device_core::{Error, Result};
use postern_message::Message;
use postern_wire::BootTime;

use crate::lock::{Lock, PASSPHRASE_CHARS_MIN};
use crate::protocol::{Answer, Effect, Focus, Input, Outcome, Refusal, Request, Turn};
use crate::session::{Moment, Session};
use crate::sockets::Sockets;
use crate::sos::OpenCall;
use crate::view::View;
use crate::{invite, view};

/// Between two views that nobody has asked for, so that drawing does not slow a long catch-up.
const VIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A view that took long, as of many orders to a large mission, puts the next off by up to so much more.
const VIEW_PAUSE_MAX: Duration = Duration::from_secs(1);
const NOTHING_DUE: Duration = Duration::from_secs(3600);

pub struct Engine {
    open_files: Box<dyn Fn() -> io::Result<Files>>,
    stage: Stage,
    /// She has locked the app, and the session stays open only to send an SOS. It shows nothing and takes no request.
    cover: Option<Lock>,
    /// That of the session which has last closed behind its cover.
    has_sos_failed: bool,
    sockets: Sockets,
    focus: Focus,
    shown: Option<View>,
    show_at: BootTime,
    has_just_viewed: bool,
}

enum Stage {
    Closed,
    Open(Box<Session>),
    Revoked,
    Failed(Refusal),
}

impl Engine {
    pub fn new(open_files: Box<dyn Fn() -> io::Result<Files>>) -> Self {
        let (sockets, focus, show_at) = Default::default();
        Self {
            open_files,
            stage: Stage::Closed,
            cover: None,
            has_sos_failed: false,
            sockets,
            focus,
            shown: None,
            show_at,
            has_just_viewed: false,
        }
    }

    pub fn turn(&mut self, Turn { now_ms, wall, last_turn_ms, inputs }: Turn, mut bytes: Bytes) -> Outcome {
        let now = BootTime(Duration::from_secs_f64(now_ms / 1e3));
        let at = Moment { now, wall, last_turn: Duration::from_millis(last_turn_ms) };
        if std::mem::take(&mut self.has_just_viewed) {
            self.show_at = self.show_at + VIEW_PAUSE_MAX.min(3 * at.last_turn);
        }
        inputs.into_iter().for_each(|input| self.take(input, &mut bytes, at));
        let mut due = self.session(at).map_or(now + NOTHING_DUE, |(session, sockets)| session.work(sockets));
        if matches!(&self.stage, Stage::Open(session) if session.is_revoked()) {
            // If this fails, the next unlocking or its connection ends here again.
            self.stage = self.erase().map_or_else(|error| Stage::Failed(error.into()), |()| Stage::Revoked);
        }
        if self.show_at <= now {
            self.close_if_sos_has_left();
            // The view must not rest on what the store has undone.
            self.session(at).ok();
            let view = self.view().unwrap_or_else(|error| View::Failed { why: error.into() });
            (self.show_at, self.has_just_viewed) = (now + VIEW_INTERVAL, true);
            if self.shown.as_ref() != Some(&view) {
                self.sockets.outcome.view = Some(self.shown.insert(view).clone());
            }
        } else {
            due = due.min(self.show_at);
        }
        let wait_ms = (due - now).as_micros().div_ceil(1_000) as u64;
        Outcome { wait_ms, ..std::mem::take(&mut self.sockets.outcome) }
    }

    /// A store that fails cannot send, and must not keep the app open.
    fn close_if_sos_has_left(&mut self) {
        if let (Some(_), Stage::Open(session)) = (&self.cover, &mut self.stage)
            && !session.has_unsent_sos().unwrap_or(false)
        {
            let call = OpenCall::find(&mut session.history);
            self.has_sos_failed = call.map_or(true, |call| call.is_some_and(|it| it.has_failed()));
            self.close();
        }
    }

    fn close(&mut self) {
        self.sockets.begin_as(None);
        (self.stage, self.cover) = (Stage::Closed, None);
    }

    fn session(&mut self, at: Moment) -> Answer<(&mut Session, &mut Sockets)> {
        if let Stage::Open(session) = &mut self.stage
            && let Err(error) = session.ready(&mut self.sockets, at)
        {
            self.sockets.begin_as(None);
            self.stage = Stage::Failed(error.into());
        }
        match &mut self.stage {
            Stage::Open(session) => Ok((session, &mut self.sockets)),
            _ => Err(Refusal::Locked),
        }
    }

    fn take(&mut self, input: Input, bytes: &mut Bytes, at: Moment) {
        let bytes = match input {
            Input::Received { length, .. } | Input::Asked { length, .. } => bytes.split_to(length),
            _ => Bytes::new(),
        };
        match (input, self.session(at).map(|(session, sockets)| (session.on_the_links(), sockets))) {
            (Input::Asked { id, request, .. }, _) => {
                let request = *request;
                if !matches!(
                    request,
                    Request::AddPiece { .. } | Request::ReadPiece { .. } | Request::Keep { .. }
                ) {
                    self.show_at = at.now;
                }
                let answer = self.answer(request, &bytes, at);
                let (refusal, answer) = (answer.as_ref().err().copied(), answer.unwrap_or_default());
                self.sockets.outcome.effects.push(Effect::Answer { id, refusal, length: answer.len() });
                self.sockets.outcome.bytes.extend_from_slice(&answer);
            }
            (Input::Connected { link }, Ok((device, sockets))) => sockets.connected(device, at.now, link),
            (Input::Received { link, .. }, Ok((device, sockets))) => {
                sockets.received(device, at.now, link, &bytes)
            }
            (Input::Closed { link }, Ok((device, sockets))) => sockets.closed(device, at.now, link),
            (_, Err(_)) => {}
        }
    }

    fn answer(&mut self, request: Request, bytes: &[u8], at: Moment) -> Answer<Bytes> {
        let is_covered = self.cover.is_some();
        let session = self.session(at).ok().filter(|_| !is_covered).map(|(it, _)| it).ok_or(Refusal::Locked);
        match request {
            Request::Scan { width } => {
                return Ok(invite::scan(bytes, width).ok_or(Refusal::BadInvite)?.to_text().into());
            }
            Request::Join { invite, secret, passkey } => self.join(&invite, &secret, passkey, at)?,
            Request::Unlock { secret } => self.unlock(&secret, at)?,
            Request::Lock {} => self.cover = self.lock()?,
            Request::Erase {} => self.erase()?,
            Request::Prefer(preferences) => session?.prefer(&preferences)?,
            Request::Sos { text, fix } => session?.send_sos(text, fix)?,
            Request::EndSos { text } => session?.end_sos(text)?,
            Request::CheckIn { chat, fix } => session?.check_in(&chat, fix)?,
            Request::TakeBack { chat, number, text } => session?.take_back(&chat, number, text)?,
            Request::Look(focus) => self.focus = focus,
            Request::Send { chat, text, reply_to, ask_ack, draft } => {
                session?.send(&chat, Message { text, reply_to, ask_ack, ..Message::default() }, draft)?;
            }
            Request::SendAgain { chat, number } => session?.send_again(&chat, number)?,
            Request::Withdraw { chat, number } => session?.delete(&chat, &[number])?,
            Request::Dismiss { chat, number } => session?.dismiss(&chat, number)?,
            Request::Keep { chat, written } => session?.keep_written(&chat, &written)?,
            Request::Attach { draft, file } => session?.attach(draft, file, bytes)?,
            Request::AddPiece { draft } => session?.add_piece(draft, bytes)?,
            Request::Detach { draft } => session?.detach(draft),
            Request::Stop { id } => session?.stop(id)?,
            Request::WantFile { file, is_wanted } => session?.want_file(file, is_wanted)?,
            Request::FetchUnasked { is_on } => session?.fetch_unasked(is_on)?,
            Request::ReadPiece { file, index } => return session?.read_piece(file, index),
            Request::RemoveFile { file } => session?.remove_file(file)?,
            Request::Thumbnail { chat, number, index } => return session?.thumbnail(&chat, number, index),
            Request::Acknowledge { chat, number } => session?.acknowledge(&chat, number)?,
            Request::MarkRead { chat, numbers } => session?.mark_read(&chat, &numbers)?,
            Request::Fetch { chat, number } => return session?.payload(&chat, number),
            Request::Forget { chat, through, takes_unread } => {
                session?.forget(&chat, through, takes_unread)?
            }
            Request::Redial {} => self.session(at).map(|(session, sockets)| session.redial(sockets))?,
            Request::Wake { token } => session?.device.set_wake_token(token.as_deref())?,
        }
        Ok(Bytes::new())
    }

    fn join(&mut self, invite: &str, secret: &str, passkey: Option<String>, at: Moment) -> Answer<()> {
        let invite = invite::parse(invite).ok_or(Refusal::BadInvite)?;
        if secret.trim().chars().count() < PASSPHRASE_CHARS_MIN {
            return Err(Refusal::ShortPassphrase);
        }
        let lock = Lock::new(passkey);
        let opened = Vault::create(self.files()?, &lock.key(secret)?, &lock.to_label()?)
            .and_then(|vault| Session::open(vault, Some(&invite), &mut self.sockets, at));
        match opened {
            Ok(session) => self.stage = Stage::Open(session.into()),
            Err(Error::AlreadyJoined) => return Err(Refusal::AlreadyJoined),
            Err(Error::BadInput(_)) => {
                return self.erase().map_err(Refusal::from).and(Err(Refusal::BadInvite));
            }
            Err(Error::DiskFull) => self.erase().and(Err(Error::DiskFull))?,
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn unlock(&mut self, secret: &str, at: Moment) -> Result<()> {
        if let Stage::Open(session) = &self.stage {
            if let Some(lock) = &self.cover
                && !session.vault.opens_with(&lock.key(secret)?)
            {
                return Err(Error::WrongKey);
            }
            self.cover = None;
            return Ok(());
        }
        self.cover = None;
        let vault = Vault::open(self.files()?, &self.lock()?.ok_or(Error::NotJoined)?.key(secret)?)?;
        match Session::open(vault, None, &mut self.sockets, at) {
            // The app was killed between making the store and making the keys.
            Err(Error::NotJoined) => self.erase(),
            opened => opened.map(|session| self.stage = Stage::Open(session.into())),
        }
    }

    fn erase(&mut self) -> Result<()> {
        self.close();
        Vault::erase(self.files()?)
    }

    fn files(&self) -> Result<Files> {
        Ok((self.open_files)()?)
    }

    fn lock(&self) -> Result<Option<Lock>> {
        Vault::label(self.files()?)?.map(|label| Lock::from_label(&label)).transpose()
    }

    fn view(&mut self) -> Result<View> {
        if let (Some(lock), Stage::Open(_)) = (&self.cover, &self.stage) {
            return Ok(View::Locked {
                passkey: lock.passkey.clone(),
                sends_sos: true,
                has_sos_failed: false,
            });
        }
        Ok(match &mut self.stage {
            Stage::Closed => self.lock()?.map_or(View::Welcome, |lock| View::Locked {
                passkey: lock.passkey,
                sends_sos: false,
                has_sos_failed: self.has_sos_failed,
            }),
            Stage::Open(session) => view::of(session, &self.focus)?,
            Stage::Revoked => View::Revoked,
            Stage::Failed(why) => View::Failed { why: *why },
        })
    }
}
