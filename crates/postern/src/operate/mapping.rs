//! What a roster or a file of grants means: the options that say so, and `device mapping` and `grant mapping`.

use std::path::PathBuf;

use anyhow::Result;
use postern_operator::DateOrder;
use postern_operator::sheet::{Field, Kind, Mapping, draft_mapping};
use serde_json::json;

use crate::context::Context;
use crate::files::{CodePage, bad_sheet, read_file};

/// Each of these does for one run what a line of a mapping does.
#[derive(clap::Args)]
struct Declarations {
    /// What a column means, as in mission=Department or unread=Notes. With no heading, that field is not read
    #[arg(long, value_name = "FIELD=HEADING", value_parser = column)]
    column: Vec<(Field, String)>,
    /// A status of your own for a row that counts, or the name of someone who stays
    #[arg(long, value_name = "STATUS")]
    active: Vec<String>,
    /// A status of your own for a row that no longer counts, or the name of someone who has left
    #[arg(long, value_name = "STATUS")]
    left: Vec<String>,
    /// How to read 01/02/27: dmy, mdy or ymd
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
}

fn column(text: &str) -> Result<(Field, String), String> {
    let (field, heading) = text.split_once('=').ok_or("write it as in mission=Department")?;
    Ok((field.trim().parse()?, heading.trim().to_owned()))
}

impl Declarations {
    fn add_to(&self, mut mapping: Mapping) -> Mapping {
        self.column.iter().for_each(|(field, heading)| mapping.choose(*field, heading));
        mapping.add_words(&self.active, &self.left);
        mapping.date_order = self.date_order;
        mapping
    }
}

#[derive(clap::Args)]
pub(crate) struct Meaning {
    /// Says what the file's columns, statuses and dates mean. The command `mapping` drafts one
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    #[command(flatten)]
    declarations: Declarations,
}

impl Meaning {
    pub(super) fn read(&self) -> Result<Mapping> {
        let saved = match &self.mapping {
            Some(path) => Mapping::parse(&read_file(path)?).map_err(|problems| bad_sheet(path, problems))?,
            None => Mapping::default(),
        };
        Ok(self.declarations.add_to(saved))
    }
}

#[derive(clap::Args)]
pub(crate) struct Draft {
    file: PathBuf,
    #[command(flatten)]
    code_page: CodePage,
    #[command(flatten)]
    declarations: Declarations,
}

impl Draft {
    pub(super) fn print(&self, kind: Kind, context: &Context) -> Result<()> {
        let given = self.declarations.add_to(Mapping::default());
        let draft = self.code_page.read_sheet(&self.file, |bytes| draft_mapping(bytes, kind, &given))?;
        context.out.result(&json!({"mapping": draft}), draft.trim_end())
    }
}
