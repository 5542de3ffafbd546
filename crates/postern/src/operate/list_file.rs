//! The list of devices and edges that `--file` names, read alike for every step of an incident.

use std::path::Path;

use anyhow::{Result, ensure};
use postern_admin::Target;
use postern_operator::{Client, Settled, sheet};

use crate::context::Context;
use crate::exit::bad_input;
use crate::files::{CodePage, bad_sheet};

pub(super) fn read(file: &Path, code_page: &CodePage, context: &Context) -> Result<Settled> {
    let list = code_page.read_sheet(file, sheet::read_list)?;
    settle(&mut context.admin()?, file, list, context)
}

pub(super) fn settle(
    admin: &mut Client,
    file: &Path,
    list: sheet::List,
    context: &Context,
) -> Result<Settled> {
    let settled = admin.settle(list)?.map_err(|problems| bad_sheet(file, problems))?;
    settled.notes.iter().for_each(|note| context.out.note(note));
    Ok(settled)
}

pub(super) fn devices(file: &Path, code_page: &CodePage, context: &Context) -> Result<Vec<String>> {
    let name = |target| if let Target::Device { name, .. } = target { Some(name) } else { None };
    let names: Vec<_> = read(file, code_page, context)?.targets.into_iter().filter_map(name).collect();
    ensure!(!names.is_empty(), bad_input(format!("{} names no device", file.display())));
    Ok(names)
}
