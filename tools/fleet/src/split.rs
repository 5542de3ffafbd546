//! Splits a history that is too large for one checker. Every promise is judged edge by edge, so a part
//! needs the bundles and grants of its own recipients, and every line about a device or a node.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use postern_history::{Account, Event, is_history_file};
use rayon::prelude::*;

use crate::payload;

/// Each file of `history` gets a namesake in `into/0`, `into/1` and so on. Returns the lines read.
pub fn split_history(history: &Path, parts: NonZeroU8, into: &Path) -> Result<u64> {
    ensure!(!into.exists(), "{} exists already: remove it, or choose another folder", into.display());
    let mut files =
        postern_cluster::files_under(history).with_context(|| format!("reading {}", history.display()))?;
    files.retain(|file| is_history_file(file));
    ensure!(!files.is_empty(), "{} holds no *.jsonl file", history.display());
    let split = |file: &PathBuf| {
        let name = file.strip_prefix(history)?;
        let outputs = (0..parts.get()).map(|part| create(&into.join(part.to_string()).join(name)));
        split_file(file, outputs.collect::<Result<_>>()?)
            .with_context(|| format!("splitting {}", file.display()))
    };
    files.par_iter().map(split).sum()
}

fn create(file: &Path) -> Result<BufWriter<File>> {
    let created = file.parent().map_or(Ok(()), std::fs::create_dir_all).and_then(|()| File::create(file));
    Ok(BufWriter::with_capacity(1 << 16, created.with_context(|| format!("creating {}", file.display()))?))
}

fn split_file(file: &Path, mut outputs: Vec<BufWriter<File>>) -> Result<u64> {
    let (parts, mut lines) = (outputs.len(), 0);
    // Not the standard hasher: every machine must send a name to the same part.
    let part_of =
        |name: &String| (u128::from_le_bytes(payload::digest(name.as_bytes())) % parts as u128) as usize;
    for line in BufReader::new(File::open(file)?).lines() {
        let line = line?;
        lines += 1;
        if line.trim_ascii().is_empty() {
            continue;
        }
        let mut event: Event = serde_json::from_str(&line).with_context(|| format!("line {lines}"))?;
        match &mut event {
            Event::Handed { device: to, .. }
            | Event::Delivered { device: to, .. }
            | Event::Skipped { device: to, .. }
            | Event::Reported { account: Account { device: to, .. }, .. }
            | Event::Told { to, .. } => writeln!(outputs[part_of(to)], "{line}")?,
            Event::Sent { .. } | Event::Accepted { .. } | Event::Refused { .. } => {
                write_dealt(event, recipients, part_of, &mut outputs)?
            }
            Event::Granted { .. } => write_dealt(event, edges, |[_, to]| part_of(to), &mut outputs)?,
            _ => outputs.iter_mut().try_for_each(|output| writeln!(output, "{line}"))?,
        }
    }
    outputs.iter_mut().try_for_each(Write::flush)?;
    Ok(lines)
}

/// Writes the event to each part that has a share of its list, with that share alone.
fn write_dealt<T>(
    mut event: Event,
    list: fn(&mut Event) -> &mut Vec<T>,
    part_of: impl Fn(&T) -> usize,
    outputs: &mut [BufWriter<File>],
) -> Result<()> {
    let mut shares: Vec<Vec<T>> = outputs.iter().map(|_| vec![]).collect();
    list(&mut event).drain(..).for_each(|item| shares[part_of(&item)].push(item));
    for (share, output) in shares.into_iter().zip(outputs).filter(|(share, _)| !share.is_empty()) {
        *list(&mut event) = share;
        serde_json::to_writer(&mut *output, &event)?;
        writeln!(output)?;
    }
    Ok(())
}

fn recipients(event: &mut Event) -> &mut Vec<String> {
    let (Event::Sent { to, .. } | Event::Accepted { to, .. } | Event::Refused { to, .. }) = event else {
        unreachable!("only these have a list of recipients")
    };
    to
}

fn edges(event: &mut Event) -> &mut Vec<[String; 2]> {
    let Event::Granted { edges, .. } = event else { unreachable!("only a grant has a list of edges") };
    edges
}
