//! The check that a list's title is no name.

use postern_admin::{Action, Error, Request, Restrict, Restricted, Selection, Target};
use postern_names::is_same_name as same;

use crate::{Client, sheet};

impl Client {
    /// Those of [`sheet::read_titles`] that the authority knows. Passing one over would leave a stolen phone unrevoked.
    pub fn known_titles(&mut self, titles: Vec<Target>) -> Result<sheet::Problems, Error> {
        if titles.is_empty() {
            return Ok(sheet::Problems::default());
        }
        let selection = Selection { targets: titles.clone(), ..Selection::default() };
        let preview = Restrict {
            action: Action::Revoke,
            selection,
            skip_unknown: true,
            preview: true,
            ..Restrict::default()
        };
        let known: Restricted = self.ask(Request::Restrict(preview))?;
        let mut problems = sheet::Problems::default();
        for title in titles {
            let (line, what) = match title {
                Target::Device { line, name } if known.device_names.iter().any(|it| same(it, &name)) => {
                    (line, format!("the device {name:?}"))
                }
                Target::Edge { line, from, to }
                    if known.edge_names.iter().any(|it| same(&it.0, &from) && same(&it.1, &to)) =>
                {
                    (line, format!("the edge from {from:?} to {to:?}"))
                }
                _ => continue,
            };
            problems.push(
                line,
                format!("{what} is above the header: move it below, or start a title with \"# \""),
            );
        }
        Ok(problems)
    }
}
