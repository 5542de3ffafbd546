//! Searches the entries that are about many devices: those of the audit trail, and revocations.
//!
//! Words that make up the whole name of a device mean that device and no other. So "Quentin Nowak" finds
//! neither Quentin Nowakowski, nor an entry about Quentin Abara and Ola Nowak. Each other word must be part of the
//! entry's own texts, or of the name or the missions of one and the same device.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use postern_names::is_same_name;
use postern_wire::IdSet;

use super::search::{Search, Words, plain, tokens};
use crate::leader::admin::session::call::{Call, Outcome, Step, repeat};
use crate::state::{DeviceIndex, State};

/// In devices and short texts: a few milliseconds.
const STEP_COST: usize = 5_000;
/// With more hits, going through an entry's subjects soon meets one.
const LISTED_HITS_MAX: usize = 64;
/// How far a longer name is looked for, on either side of a name in a text.
const MORE_TOKENS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Finder {
    search: Search,
    /// The runs of words that are names, each with its tokens.
    names: Vec<(Words, Vec<String>)>,
    /// The tokens of each name that shares one with the search.
    similar_names: BTreeSet<Vec<String>>,
    /// The words that are in none of the runs.
    loose: Words,
    /// By device: the words that its name answers, and those that its name or its missions do.
    devices: Vec<(Words, Words)>,
    /// The most words that any name answers.
    best: u32,
    is_any_mission_hit: bool,
    /// Of the devices that answer a word, and of their grants, unless there are many.
    ids: Option<IdSet<[u8; 16]>>,
    cost: Cell<usize>,
}

/// Goes on with `then`, which gets the rows that are found.
pub(crate) fn find<T: Send + 'static>(
    call: &mut Call,
    search: Search,
    rows: Vec<T>,
    is_found: fn(&State, &Finder, &T) -> bool,
    then: impl Fn(&mut Call, &Finder, Vec<T>) -> Outcome + Send + 'static,
) -> Outcome {
    if search.is_empty() || rows.is_empty() {
        return then(call, &Finder::default(), rows);
    }
    let (mut census, mut finder) = (Census::new(search), None);
    let (mut rows, mut found) = (rows.into_iter(), Vec::new());
    repeat(move |call| {
        let state = call.state();
        if let Some(finder) = &finder {
            let finder: &Finder = finder;
            finder.cost.set(0);
            while finder.cost.get() < STEP_COST {
                let Some(row) = rows.next() else { return then(call, finder, std::mem::take(&mut found)) };
                found.extend(is_found(state, finder, &row).then_some(row));
            }
        } else {
            finder = census.step(state);
        }
        call.go_on();
        Ok(Step::Wait)
    })
}

impl Finder {
    pub(crate) fn finds<'a>(
        &self,
        texts: impl IntoIterator<Item = &'a str>,
        mut devices: impl Iterator<Item = DeviceIndex>,
    ) -> bool {
        let own = texts.into_iter().fold(0, |words, text| words | self.words_in(text));
        let (mut all, mut has_loose) = (own, own & self.loose == self.loose);
        all == self.search.all()
            || devices.any(|device| {
                self.charge(1);
                let words = self.devices.get(device as usize).map_or(0, |(_, words)| *words);
                all |= words;
                has_loose |= (own | words) & self.loose == self.loose;
                has_loose && all == self.search.all()
            })
    }

    pub(crate) fn has_hits(&self) -> bool {
        self.best > 0
    }

    /// Whether it is among the devices that the search names best.
    pub(crate) fn is_hit(&self, device: DeviceIndex) -> bool {
        self.devices.get(device as usize).is_some_and(|(words, _)| words.count_ones() == self.best.max(1))
    }

    /// False only for the id of a device or a grant that answers no word.
    pub(crate) fn may_hit(&self, id: &[u8; 16]) -> bool {
        self.ids.as_ref().is_none_or(|ids| ids.contains(id))
    }

    /// False only for a text in which no name answers a word.
    pub(crate) fn may_hit_in(&self, text: &str) -> bool {
        let text = plain(text);
        self.is_any_mission_hit || self.search.tokens().any(|token| text.contains(token))
    }

    pub(crate) fn words_in(&self, text: &str) -> Words {
        self.charge(1);
        let text = plain(text);
        let names =
            self.names.iter().filter(|(_, name)| text.contains(&name[0]) && self.mentions(&text, name));
        names.fold(self.search.words_in(&text) & self.loose, |words, (run, _)| words | run)
    }

    /// Whether the name is in the text, other than as a part of a longer one.
    fn mentions(&self, text: &str, name: &[String]) -> bool {
        let text = Vec::from_iter(tokens(text).map(String::from));
        let is_in_longer = |at: usize| {
            let starts = at.saturating_sub(MORE_TOKENS_MAX)..=at;
            let ends = at + name.len()..=text.len().min(at + name.len() + MORE_TOKENS_MAX);
            let mut around = starts.flat_map(|start| ends.clone().map(move |end| start..end));
            around.any(|span| span.len() > name.len() && self.similar_names.contains(&text[span]))
        };
        text.windows(name.len()).enumerate().any(|(at, run)| run == name && !is_in_longer(at))
    }

    pub(crate) fn charge(&self, cost: usize) {
        self.cost.set(self.cost.get() + cost);
    }
}

/// Holds the search against every device's name.
struct Census {
    search: Search,
    /// Each run of words, as it was typed, by its tokens in any order: "Nowak, Quentin" is `quentin.nowak`.
    runs: BTreeMap<Vec<String>, Vec<(Words, String)>>,
    tokens: BTreeSet<String>,
    /// By device: the words that are part of its name.
    parts: Vec<Words>,
    /// For [`Finder::similar_names`].
    similar_names: BTreeSet<Vec<String>>,
    named: BTreeMap<Words, Named>,
}

/// The devices whose whole name is one run.
#[derive(Default)]
struct Named {
    typed: String,
    exactly: Vec<DeviceIndex>,
    roughly: Vec<DeviceIndex>,
}

impl Census {
    fn new(search: Search) -> Self {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for (words, typed) in search.runs() {
            runs.entry(sorted_tokens(&plain(&typed))).or_default().push((words, typed));
        }
        runs.remove(&Vec::new());
        let tokens = runs.keys().flatten().cloned().collect();
        Self {
            search,
            runs,
            tokens,
            parts: Vec::new(),
            similar_names: BTreeSet::new(),
            named: BTreeMap::new(),
        }
    }

    fn step(&mut self, state: &State) -> Option<Finder> {
        let devices = state.directory.devices();
        for index in
            self.parts.len() as DeviceIndex..devices.len().min(self.parts.len() + STEP_COST) as DeviceIndex
        {
            let (name, person) = (&*devices[index].name, state.people.of(&devices[index].name));
            let aliases = person.into_iter().flat_map(|it| [&*it.listed_as, &*it.id]);
            let parts =
                [name].into_iter().chain(aliases).fold(0, |parts, text| parts | self.compare(index, text));
            self.parts.push(parts);
        }
        (self.parts.len() == devices.len()).then(|| self.conclude(state))
    }

    /// `name` is the device's own, or what a roster calls its holder. Returns the words that are part of it.
    fn compare(&mut self, device: DeviceIndex, name: &str) -> Words {
        let text = plain(name);
        if tokens(&text).all(|token| self.tokens.contains(token)) {
            for (run, typed) in self.runs.get(&sorted_tokens(&text)).into_iter().flatten() {
                let named = self.named.entry(*run).or_default();
                named.typed.clone_from(typed);
                if is_same_name(name, typed) { &mut named.exactly } else { &mut named.roughly }.push(device);
            }
        }
        if tokens(&text).any(|token| self.tokens.contains(token)) {
            self.similar_names.insert(tokens(&text).map(String::from).collect());
        }
        self.search.words_in(&text)
    }

    fn conclude(&mut self, state: &State) -> Finder {
        let mut finder =
            Finder { search: self.search.clone(), loose: self.search.all(), ..Finder::default() };
        let (mut named, mut own) = (Vec::from_iter(&self.named), vec![0; self.parts.len()]);
        named.sort_by_key(|(run, _)| Reverse(run.count_ones()));
        for (run, Named { typed, exactly, roughly }) in named {
            if run & finder.loose == *run {
                finder.loose &= !run;
                finder.names.push((*run, tokens(&plain(typed)).map(String::from).collect()));
                let devices = if exactly.is_empty() { roughly } else { exactly };
                devices.iter().for_each(|device| own[*device as usize] |= run);
            }
        }
        finder.similar_names = std::mem::take(&mut self.similar_names);
        let missions = state.directory.missions();
        let words_of = |mission| {
            let name = plain(&missions[mission].name);
            let whole = finder.names.iter().filter(|(_, run)| tokens(&name).eq(run));
            whole.fold(self.search.words_in(&name) & finder.loose, |words, (run, _)| words | run)
        };
        let hit: BTreeMap<_, _> =
            missions.in_use().map(|it| (it, words_of(it))).filter(|(_, words)| *words != 0).collect();
        let answers = (0..).zip(self.parts.iter().zip(own)).map(|(device, (parts, own))| {
            let by_name = own | parts & finder.loose;
            let by_missions = missions.memberships(device).iter().filter_map(|it| hit.get(&it.mission));
            (by_name, by_missions.fold(by_name, |words, more| words | more))
        });
        finder.devices = answers.collect();
        finder.best = finder.devices.iter().map(|(words, _)| words.count_ones()).max().unwrap_or(0);
        finder.is_any_mission_hit = !hit.is_empty();
        let hits = (0..).zip(&finder.devices).filter(|(_, (_, words))| *words != 0).map(|(device, _)| device);
        let hits: Vec<_> = hits.take(LISTED_HITS_MAX + 1).collect();
        finder.ids =
            (hits.len() <= LISTED_HITS_MAX).then(|| hits.iter().flat_map(|it| ids(state, *it)).collect());
        finder
    }
}

fn ids(state: &State, device: DeviceIndex) -> impl Iterator<Item = [u8; 16]> {
    let grants = state.directory.edges().grants_of(device).map(|grant| state.directory.grants()[grant].id.0);
    grants.chain([state.directory.devices()[device].id.0])
}

fn sorted_tokens(text: &str) -> Vec<String> {
    let mut tokens: Vec<_> = tokens(text).map(String::from).collect();
    tokens.sort_unstable();
    tokens
}
