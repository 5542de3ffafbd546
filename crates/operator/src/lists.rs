//! Settles what a list of devices means, by the names that the authority has.

use std::collections::BTreeSet;

use postern_admin::limits::{FRAME_ROWS_MAX, NAME_BYTES_MAX, SLIPS_MAX};
use postern_admin::{Error, KnownNames, Request, Target};

use crate::Client;
use crate::sheet::{List, PassedOver, Problems};

pub struct Settled {
    pub targets: Vec<Target>,
    /// A sentence for each title, so that no line is left out unseen.
    pub notes: Vec<String>,
}

impl Client {
    /// Refuses a title that is a name or nearly one. Passing it over would leave a stolen phone unrevoked.
    pub fn settle(
        &mut self,
        List { rows, titles, passed_over }: List,
    ) -> Result<Result<Settled, Problems>, Error> {
        let doubtful = rows.iter().filter(|readings| readings.len() > 1 || !passed_over.is_empty());
        let known =
            self.known_names(doubtful.chain(passed_over.iter().map(|it| &it.readings)).flatten(), false)?;
        let choose = |mut readings: Vec<Target>| {
            let first_known = readings.iter().position(|reading| meaning(&known, reading).is_some());
            readings.swap_remove(first_known.unwrap_or(readings.len() - 1))
        };
        let targets: Vec<_> = rows.into_iter().map(choose).collect();

        let alike = self.known_names(titles.iter().flat_map(|title| &title.readings), true)?;
        let (mut problems, mut notes) = (Problems::default(), Vec::new());
        let listed = BTreeSet::from_iter(targets.iter().filter_map(|target| meaning(&known, target)));
        for PassedOver { line, place, readings } in passed_over {
            let what = readings.iter().find_map(|reading| meaning(&known, reading));
            if let Some(what) = what.filter(|what| !listed.contains(what)) {
                let advice = "give it a row of its own, or delete it there";
                problems.push(line, format!("{what} stands {place}, where nothing is read: {advice}"));
            }
        }
        for title in titles {
            let (line, text) = (title.line, title.text);
            let place = if text.ends_with(':') { "ends in a colon" } else { "is above the header" };
            match title.readings.iter().find_map(|reading| meaning(&alike, reading)) {
                Some(what) => problems.push(
                    line,
                    format!("{text:?} {place}, but could mean {what}: list it like the others, or start a title with \"# \""),
                ),
                None => notes.push(format!("Taken for a title, and left out: line {line}: {text:?}")),
            }
        }
        Ok(problems.into_result(Settled { targets, notes }))
    }

    fn known_names<'a>(
        &mut self,
        targets: impl Iterator<Item = &'a Target>,
        forgives_slips: bool,
    ) -> Result<KnownNames, Error> {
        let mut names = Vec::from_iter(BTreeSet::from_iter(targets.flat_map(|target| match target {
            Target::Device { name, .. } | Target::Mission { name, .. } => vec![name.clone()],
            Target::Edge { from, to, .. } => vec![from.clone(), to.clone(), format!("{from}:{to}")],
        })));
        names.retain(|name| name.len() <= NAME_BYTES_MAX);
        let mut known = KnownNames::new();
        for names in names.chunks(if forgives_slips { SLIPS_MAX } else { FRAME_ROWS_MAX }) {
            known.extend(
                self.ask::<KnownNames>(Request::FindNames { names: names.to_vec(), forgives_slips })?,
            );
        }
        Ok(known)
    }
}

fn meaning(known: &KnownNames, target: &Target) -> Option<String> {
    let device = |name: &str| Some(format!("the device {:?}", known.get(name)?));
    match target {
        Target::Device { name, .. } | Target::Mission { name, .. } => device(name),
        Target::Edge { from, to, .. } => device(&format!("{from}:{to}"))
            .or_else(|| Some(format!("the edge from {:?} to {:?}", known.get(from)?, known.get(to)?))),
    }
}
