//! Settles what a list of devices means, by the names that the authority has.

use std::collections::BTreeSet;

use postern_admin::limits::{FRAME_ROWS_MAX, NAME_BYTES_MAX, SLIPS_MAX};
use postern_admin::{
    AddGrants, DeviceInfo, DeviceQuery, Error, KnownNames, ListSummary, Paging, Request, Target,
};
use postern_names::{completions, is_same_name};

use crate::sheet::{List, Mapping, OpenEnd, PassedOver, Problems, read_grants, summarize};
use crate::{Client, new_request_id};

#[derive(Default)]
pub struct Settled {
    pub targets: Vec<Target>,
    /// For [`postern_admin::Selection::open_end`]. The names that it was checked against here may be an old log's.
    pub open_end: Option<String>,
    /// A sentence for each title, so that no line is left out unseen.
    pub notes: Vec<String>,
}

impl Client {
    /// For one that begins with [`Self::check_open_end`]. Returns the [`AddGrants::list`].
    pub fn intend_grant_sync(
        &mut self,
        (bytes, mapping): (&[u8], &Mapping),
        ended_max: Option<usize>,
        is_confirmed: bool,
    ) -> Option<ListSummary> {
        let list = Some(summarize(bytes, mapping));
        let rough =
            AddGrants { sync: Some(new_request_id()), list: list.clone(), ended_max, ..Default::default() };
        let (bytes, mapping) = (bytes.to_vec(), mapping.clone());
        self.intend_lazily(is_confirmed, move || {
            let rows = read_grants(&bytes, &mapping, jiff::Timestamp::now()).ok()?.rows;
            Some(Request::AddGrants(AddGrants { rows, ..rough.clone() }))
        });
        list
    }

    /// Refuses a title that is a name or nearly one. Passing it over would leave a stolen phone unrevoked.
    pub fn settle(
        &mut self,
        List { rows, titles, passed_over, open_end }: List,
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
        // The cell may have a bullet or a sender before its name.
        let open_end = open_end.zip(targets.last()).and_then(|(end, last)| {
            let names = match last {
                Target::Device { name, .. } | Target::Mission { name, .. } => [name, name],
                Target::Edge { from, to, .. } => [to, from],
            };
            let name = names.into_iter().find(|it| end.name.ends_with(*it))?.clone();
            Some(OpenEnd { name, ..end })
        });
        let is_listed = |whole: &str| {
            targets.iter().any(|it| matches!(it, Target::Device { name, .. } if is_same_name(name, whole)))
        };
        let last_name = open_end.as_ref().map(|end| end.name.clone());
        problems.0.extend(self.check_open_end(open_end, is_listed)?.0);
        Ok(problems.into_result(Settled { targets, open_end: last_name, notes }))
    }

    /// `unit-12` that is cut to `unit-1` names another phone. A device that `is_listed` already would not come again.
    pub fn check_open_end(
        &mut self,
        open_end: Option<OpenEnd>,
        is_listed: impl Fn(&str) -> bool,
    ) -> Result<Problems, Error> {
        let mut problems = Problems::default();
        let Some(OpenEnd { line, name }) = open_end.filter(|it| it.name.len() <= NAME_BYTES_MAX) else {
            return Ok(problems);
        };
        let mut whole = None;
        let search = name.split_whitespace().next().map(String::from);
        let request = |paging| {
            Request::ListDevices(DeviceQuery {
                search: search.clone(),
                may_be_old: true,
                paging,
                ..Default::default()
            })
        };
        self.list(Paging::default(), request, |devices: Vec<DeviceInfo>| {
            let mut longer = devices
                .iter()
                .flat_map(|it| completions(&name, &[&it.name, it.listed_as.as_ref().unwrap_or(&it.name)]));
            whole = whole.take().or_else(|| longer.find(|it| !is_listed(it)).map(String::from));
        })?;
        if let Some(whole) = whole {
            let advice = "if the file is whole, end it with a line break";
            problems.push(
                line,
                format!(
                    "the file ends without a line break, and {name:?} may be {whole:?} cut short; {advice}"
                ),
            );
        }
        Ok(problems)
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
