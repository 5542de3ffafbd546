//! Copies files from the gateway into the history, a piece at a time.

use std::io::Read;

use anyhow::{Result, ensure};
use aws_lc_rs::digest::{Context, SHA256};
use postern_wire::{BundleId, Hash};

use super::IDLE_TIME;
use crate::fact::{Content, Fact, File, Source};
use crate::history::PIECE_BYTES;
use crate::peer::Refusal;
use crate::{Desk, lock};

/// Files leave this much of the disk to reports and orders.
const RESERVE_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub(super) struct Download {
    /// The number of the event before its own.
    pub before: u64,
    pub path: String,
    pub source: Source,
    pub id: BundleId,
    pub file: File,
}

pub(super) fn step(desk: &Desk) -> Result<()> {
    let (gateway, seen) = (&desk.gateway, desk.gateway.read.count());
    let (round, next) = {
        let reading = lock(&gateway.reading);
        (reading.round, reading.downloads.front().cloned())
    };
    let Some(download) = next else {
        gateway.read.wait(seen, IDLE_TIME);
        return Ok(());
    };
    if !desk.history.book().has_seen(download.source.event) {
        store(desk, download)?;
    }
    let mut reading = lock(&gateway.reading);
    if reading.round == round {
        reading.downloads.pop_front();
        gateway.read.raise();
    }
    Ok(())
}

fn store(desk: &Desk, Download { path, source, id, file, .. }: Download) -> Result<()> {
    let has_room = desk.history.store().room()? >= file.bytes + RESERVE_BYTES;
    ensure!(has_room, "the desk's disk has no room for a file of {} bytes", file.bytes);
    let content = match desk.gateway.peer.download(&path) {
        // The gateway's disk has damaged it. Another event follows.
        Err(error) if Refusal::with(&error, &[409]).is_some() => return Ok(()),
        Err(error) if Refusal::with(&error, &[404]).is_some() => Content::Missing("removed".into()),
        body => {
            let (content, sha256) = store_pieces(desk, body?)?;
            ensure!(sha256 == file.sha256, "a file has come from the gateway with another hash");
            content
        }
    };
    desk.history.writer().add(desk.clock.now(), vec![Fact::File(source, id, File { content, ..file })])?;
    Ok(())
}

/// Pieces that no fact comes to name are erased in their time, like all else.
pub(super) fn store_pieces(desk: &Desk, mut bytes: impl Read) -> Result<(Content, Hash)> {
    let (mut pieces, mut digest) = (Vec::new(), Context::new(&SHA256));
    loop {
        let mut piece = Vec::new();
        if bytes.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut piece)? == 0 {
            return Ok((Content::Stored(pieces), Hash::parse(digest.finish().as_ref())?));
        }
        digest.update(&piece);
        pieces.push(desk.history.add_piece(desk.clock.now(), piece)?);
    }
}
