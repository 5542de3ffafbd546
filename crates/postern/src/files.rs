//! Reading the files that commands are given.

use std::io::{self, Read};
use std::path::Path;

use anyhow::{Result, ensure};
use encoding_rs::Encoding;
use postern_admin::{ErrorKind, RowError};
use postern_operator::Client;
use postern_operator::sheet::Problems;
use postern_wire::SigningKey;

use crate::exit::bad_input;
use crate::human;

const FILE_BYTES_MAX: usize = 1 << 30;

/// Reads up to one byte past `bytes_max`. `-` is standard input.
pub(crate) fn read_some(path: &Path, bytes_max: usize) -> Result<Vec<u8>> {
    let read = || -> io::Result<_> {
        let source: Box<dyn Read> =
            if path == "-" { Box::new(io::stdin()) } else { Box::new(postern_net::SteadyFile::open(path)?) };
        let mut bytes = Vec::new();
        source.take(bytes_max as u64 + 1).read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    read().map_err(|error| bad_input(format!("{}: {error}", path.display())))
}

pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>> {
    let bytes = read_some(path, FILE_BYTES_MAX)?;
    ensure!(
        bytes.len() <= FILE_BYTES_MAX,
        bad_input(format!("{} is over the limit of 1 GiB", path.display()))
    );
    Ok(bytes)
}

#[derive(clap::Args)]
pub(crate) struct CodePage {
    /// The file's code page, such as windows-1252, if it was not saved as Unicode
    #[arg(long, value_name = "NAME", requires = "file", value_parser = encoding)]
    encoding: Option<&'static Encoding>,
}

fn encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .ok_or("name one such as windows-1252, macintosh or shift_jis")
}

impl CodePage {
    /// The file's problems are reported like those that the authority finds in its rows.
    pub(crate) fn read_sheet<T>(
        &self,
        path: &Path,
        read: impl FnOnce(&[u8]) -> Result<T, Problems>,
    ) -> Result<T> {
        read(&self.read_text(path)?).map_err(|problems| bad_sheet(path, problems))
    }

    pub(crate) fn read_text(&self, path: &Path) -> Result<Vec<u8>> {
        let mut bytes = read_file(path)?;
        // Text in a code page is next to never valid UTF-8, so an option that was left in a script does no harm.
        if let Some(encoding) = self.encoding.filter(|_| str::from_utf8(&bytes).is_err()) {
            bytes = encoding.decode(&bytes).0.into_owned().into_bytes();
        }
        Ok(bytes)
    }
}

pub(crate) fn bad_sheet(path: &Path, Problems(rows): Problems) -> anyhow::Error {
    let message =
        format!("{} has {}, so nothing was changed", path.display(), human::count(rows.len(), "problem"));
    let row_count = rows.len();
    let rows: Vec<RowError> = rows.into_iter().take(postern_admin::limits::LISTED_MAX).collect();
    postern_admin::Error { rows, row_count, ..postern_admin::Error::new(ErrorKind::BadInput, message) }.into()
}

pub(crate) fn read_root(path: &Path, admin: &Client) -> Result<SigningKey> {
    let root = postern_net::read_key(path).map_err(bad_input)?;
    let message = format!("{} is not this network's root key", path.display());
    ensure!(root.public() == admin.profile().root, bad_input(message));
    Ok(root)
}

/// For files that hold keys, which must never be overwritten by a slip.
pub(crate) fn ensure_absent(path: &Path) -> Result<()> {
    ensure!(!path.exists(), bad_input(format!("{} exists already, and was left as it is", path.display())));
    Ok(())
}
