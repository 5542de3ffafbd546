//! Plays random operators' commands on the real authority and on a model of what becomes of each accepted bundle,
//! and checks that no restore changes what the authority remembers. In *eventful* seeds commands also overlap, are repeated
//! while a relay is silent, and days pass with the authority down.
//! With `interruptions`, commands run in tiny parts and are broken off between two.
//! `POSTERN_MODEL_SEEDS=FROM..TO` sets the seeds.

mod command;
mod filled;
mod gates;
mod interruptions;
mod memory;
mod missions;
mod month;
mod network;
mod rules;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use postern_admin::{Action, EdgesChanged, Error, ErrorKind};
use rayon::prelude::*;

use command::{Command, Dice, Edges, FIRST, LIMITED, Name, Selector, Step, Turn};
use gates::Mailboxes;
pub(crate) use gates::terms;
use interruptions::Interruptions;
use network::Network;
use rules::{Model, Refusal};

const STEPS: usize = 60;
const QUICK_SEEDS: Range<u64> = 0..200;

/// What the commands so far may have led to. Two that overlap leave one of these for each of their orders.
#[derive(Clone)]
struct History {
    model: Model,
    mailboxes: Mailboxes,
}

/// A command, who gave it, and the authority's answer.
type Act<'a> = (Name, &'a Command, &'a Result<(), Error>);

impl History {
    fn follow(
        &mut self,
        (operator, command, answer): Act,
        step: Step,
        preview: Option<&EdgesChanged>,
    ) -> Agreement {
        let (before, model) = (self.model.clone(), &mut self.model);
        // The model does not say which of these must be refused, only that a refusal changes nothing.
        let is_excused = answer.as_ref().is_err_and(|error| match command {
            _ if operator == LIMITED && error.kind == ErrorKind::Forbidden => true,
            Command::SyncRoster { insists: false, .. } => error.message.contains("--dry-run"),
            _ => false,
        });
        let expected = if is_excused { Err(Refusal) } else { model.obey(operator, command, step) };
        if operator == LIMITED && !matches!(command, Command::Outage { .. }) {
            agree(model.beyond_limit(), before.beyond_limit(), || {
                "a limited key has reached too far".into()
            })?;
        }
        if let (Command::Restrict(Action::Revoke, selectors), Ok(())) = (command, &expected)
            && let Selector::IssuedBy { operator, since } = selectors[0]
        {
            agree(model.left_in_force(operator, since), Vec::new(), || "the key is not undone".into())?;
            if selectors.len() == 1 {
                agree(model.taken_too_much(&before, operator, since), Vec::new(), || {
                    "too much is taken".into()
                })?;
            }
        }
        if let Some(preview) = preview.filter(|_| answer.is_ok()) {
            let (before, after) = (before.held_edges(), model.held_edges());
            let done = (
                (&after - &before).len(),
                before.difference(&after).filter(|ends| !model.has_lapsed(**ends)).count(),
            );
            agree((preview.ended, preview.reopened), done, || {
                format!("the preview is not what is done, from {before:?} held to {after:?}")
            })?;
        }
        match (answer, expected) {
            (Ok(()), Ok(())) => Ok(()),
            (Err(error), Err(_)) if error.kind != ErrorKind::Unavailable => Ok(()),
            // With nothing to free or drop these are refused. The gates show whether there was nothing.
            (Err(error), Ok(())) if matches!(command, Command::Release { .. } | Command::Discard(_)) => {
                model.keep_ends_of(&before);
                agree(error.kind, ErrorKind::Refused, || error.to_string())
            }
            // A mission that has neither members nor a rule may be forgotten.
            (Err(error), Ok(())) if matches!(command, Command::ChangeMembers { leave: Some(_), .. }) => {
                let members = |model: &Model| command::NAMES.map(|name| model.missions.of(name));
                agree((error.kind, members(model)), (ErrorKind::NotFound, members(&before)), || {
                    error.to_string()
                })?;
                *model = before;
                Ok(())
            }
            (answer, expected) => {
                Err(format!("the authority answered {answer:?}, and the model {expected:?}"))
            }
        }
    }
}

type Agreement = Result<(), String>;

fn agree<T: PartialEq + Debug>(found: T, due: T, what: impl FnOnce() -> String) -> Agreement {
    if found == due { Ok(()) } else { Err(format!("{}\n found: {found:?}\n   due: {due:?}", what())) }
}

/// Adds a line to `story` for each command.
fn play(dice: Dice, seed: u64, story: &mut String) {
    play_on(Network::new(seed, dice.is_eventful(), false), dice, story);
}

fn play_on(mut network: Network, mut dice: Dice, story: &mut String) {
    let (mut histories, mut step) =
        (vec![History { model: Model::new(), mailboxes: Mailboxes::default() }], 1);
    while step <= STEPS {
        let turn = dice.draw_turn(step);
        let is_unmodelled = |command| histories.iter().any(|it: &History| it.model.leaves_out(command));
        if turn.commands().iter().any(is_unmodelled) {
            continue;
        }
        *story += &format!("\n{step:3} {turn:?}");
        let answers = network.play(&turn);
        *story += &format!(": {:?}", Vec::from_iter(answers.iter().map(Result::is_ok)));
        let mut glimpses = Vec::new();
        if let Some(interruptions) = &mut network.interruptions {
            *story += &std::mem::take(&mut interruptions.story);
            glimpses.append(&mut interruptions.glimpses);
        }
        let act = |operator, command, at: usize| (operator, command, &answers[at]);
        let orders = match &turn {
            Turn::Alone(operator, command) => vec![vec![(act(*operator, command, 0), step)]],
            Turn::Repeated(command) => {
                vec![vec![(act(FIRST, command, 0), step), (act(FIRST, command, 1), step)]]
            }
            Turn::Overlapping(commands) => {
                let order = |all: [usize; 2]| {
                    all.into_iter().map(|at| act(FIRST, &commands[at], at)).zip(step..).collect()
                };
                vec![order([0, 1]), order([1, 0])]
            }
        };
        step += turn.steps();
        let outcome = |(mut history, order): (History, &Vec<(Act, Step)>)| {
            let before = (!glimpses.is_empty()).then(|| history.model.clone());
            order.iter().try_for_each(|(act, step)| history.follow(*act, *step, network.preview.as_ref()))?;
            before
                .iter()
                .try_for_each(|it| history.mailboxes.judge_half_done(&glimpses, [it, &history.model]))?;
            if let Turn::Overlapping(_) = turn {
                let (granted, since) = (gates::granted_phones(&network), step - turn.steps());
                granted.iter().for_each(|(from, to)| history.model.note_unused_grant(*from, *to, since));
                history.model.forget_unmade_edges(&granted, since);
            }
            history.mailboxes.judge(&network, &mut history.model, step - 1).map(|()| history)
        };
        let tried = histories.iter().flat_map(|history| orders.iter().map(|order| (history.clone(), order)));
        let (agreeing, others): (Vec<_>, Vec<_>) = tried.map(outcome).partition(Result::is_ok);
        assert!(
            !agreeing.is_empty(),
            "{}",
            Vec::from_iter(BTreeSet::from_iter(others.into_iter().filter_map(Result::err))).join("\n")
        );
        histories = agreeing.into_iter().flatten().collect();
    }
}

fn seeds(quick: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("POSTERN_MODEL_SEEDS") else { return quick };
    let (from, to) = range.split_once("..").expect("POSTERN_MODEL_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn random_commands_let_phones_collect_only_what_the_model_does() {
    play_seeds(|seed, story| play(Dice::new(seed), seed, story));
}

#[test]
fn random_commands_agree_with_the_model_through_overlaps_repeats_and_outages() {
    play_seeds(|seed, story| play(Dice::eventful(seed), seed, story));
}

#[test]
fn random_commands_agree_with_the_model_on_mail_that_is_held_for_a_doubt() {
    play_seeds(|seed, story| play(Dice::new(seed).with_doubts(), seed, story));
}

#[test]
fn random_commands_end_the_same_where_hubs_edges_change_in_parts() {
    play_seeds(|seed, story| {
        let dice = if seed % 3 == 0 { Dice::new(seed).with_doubts() } else { Dice::eventful(seed) };
        play_on(Network::new(seed, dice.is_eventful(), true), dice, story)
    });
}

fn play_interrupted(seed: u64, story: &mut String) {
    let dice = if seed.is_multiple_of(3) { Dice::new(seed).with_doubts() } else { Dice::eventful(seed) };
    let mut network = Network::new(seed, dice.is_eventful(), true);
    network.interruptions = Some(Interruptions::new(seed));
    play_on(network, dice, story)
}

#[test]
fn random_commands_that_are_broken_off_between_parts_leak_nothing_and_end_the_same() {
    play_range(seeds(0..24), play_interrupted);
}

/// permit-1626
#[test]
fn no_move_takes_a_leaver_for_one_who_is_still_on_her_way_from_an_earlier_mission() {
    play_interrupted(420_001_371, &mut String::new());
}

/// restore-1637
#[test]
fn a_kept_sync_holds_the_edges_that_tending_leaves_to_a_remainder_during_its_dry_run() {
    play_interrupted(420_002_426, &mut String::new());
}

/// roster-1630 and restore-1631
#[test]
fn the_repeat_of_a_sync_that_was_bringing_a_leaver_back_ends_as_one_try_would() {
    for seed in [420_001_044, 420_001_172, 420_001_411] {
        play_interrupted(seed, &mut String::new());
    }
}

#[test]
fn a_repeated_revocation_by_issuer_waits_for_its_first_attempt_whatever_that_logged() {
    play(Dice::eventful(101_148), 101_148, &mut String::new());
}

#[test]
fn the_model_agrees_on_the_seeds_that_have_found_bugs() {
    for seed in [100_519, 103_353, 104_757, 200_835, 204_976, 209_269, 311_453, 312_873, 317_601] {
        play(Dice::eventful(seed), seed, &mut String::new());
    }
}

#[test]
fn the_model_agrees_on_a_suspension_by_issuer_after_two_restores() {
    play(Dice::eventful(321_918), 321_918, &mut String::new());
}

#[test]
fn a_revocation_by_issuer_misses_no_renewal_that_is_under_way() {
    for seed in [343_942, 348_614] {
        play(Dice::eventful(seed), seed, &mut String::new());
    }
}

/// See the journal's files on permit-53 to permit-56.
#[test]
fn the_model_agrees_on_the_seeds_of_rare_overlaps_and_repeats() {
    for seed in [338_624, 343_128, 353_824, 356_512, 356_668, 368_253, 406_869, 413_610] {
        play(Dice::eventful(seed), seed, &mut String::new());
    }
}

#[test]
fn the_model_agrees_on_an_edge_that_is_renewed_to_the_end_of_an_earlier_phones_release() {
    play(Dice::eventful(503_315), 503_315, &mut String::new());
}

/// Random commands seldom extend one edge so often. See the journal's file on permit-63.
#[test]
fn the_models_checks_hold_for_a_term_that_is_extended_again_and_again() {
    let sync =
        |until_day| Command::Grant { edges: Edges::Sync(vec![("ana", "ben")]), until_day, regrant: false };
    let renew = |until_day| Command::Renew { within_days: 60, until_day };
    let revived =
        [(FIRST, Command::Outage { days: 2 }), ("ivy", renew(5)), (FIRST, renew(6)), (FIRST, renew(7))];
    let extended = [(FIRST, sync(10)), (FIRST, renew(11)), ("ivy", renew(12)), (FIRST, renew(13))];
    for story in [revived, extended] {
        let start =
            [Command::AddDevices(vec![("ana", "red"), ("ben", "red")]), sync(1)].map(|it| (FIRST, it));
        let undoing =
            Command::Restrict(Action::Revoke, vec![Selector::IssuedBy { operator: "ivy", since: None }]);
        let mut history = History { model: Model::new(), mailboxes: Mailboxes::default() };
        for ((operator, command), step) in start.into_iter().chain(story).chain([(FIRST, undoing)]).zip(1..) {
            history.follow((operator, &command, &Ok(())), step, None).unwrap();
        }
    }
}

fn play_seeds(play: fn(u64, &mut String)) {
    play_range(seeds(QUICK_SEEDS), play);
}

fn play_range(seeds: Range<u64>, play: fn(u64, &mut String)) {
    let failure = |seed| {
        let mut story = String::new();
        let panic = catch_unwind(AssertUnwindSafe(|| play(seed, &mut story))).err()?;
        let message = panic.downcast_ref::<String>().map_or("see above", String::as_str);
        Some((story.lines().count(), format!("seed {seed}:{story}\n{message}")))
    };
    let failures: Vec<_> = seeds.clone().into_par_iter().filter_map(failure).collect();
    if let Some((_, shortest)) = failures.iter().min() {
        failures.iter().for_each(|(_, story)| println!("{story}\n"));
        let all: Vec<_> = failures.iter().filter_map(|(_, story)| story.split(':').next()).collect();
        panic!("of the seeds {seeds:?}, these disagree: {}. The shortest is {shortest}", all.join(", "));
    }
}

#[test]
fn a_resumption_that_lifted_nothing_is_no_suspension_of_its_mission() {
    play(Dice::eventful(300_577), 300_577, &mut String::new());
    play(Dice::new(301_099), 301_099, &mut String::new());
}

/// permit-1120
#[test]
fn a_release_may_name_a_time_that_the_authority_has_just_shown() {
    play(Dice::new(8_810_759).with_doubts(), 8_810_759, &mut String::new());
}

/// permit-334
#[test]
fn a_returned_leads_mail_fares_as_the_model_says() {
    play(Dice::new(304_099), 304_099, &mut String::new());
}

/// roster-1540
#[test]
fn a_sync_that_overtakes_another_still_decides_the_missions_of_that_ones_joiners() {
    play_on(Network::new(7085, true, true), Dice::eventful(7085), &mut String::new());
}

/// permit-1541
#[test]
fn a_later_leaving_frees_nothing_on_an_edge_that_a_revocation_by_issuer_has_closed() {
    play(Dice::eventful(7283), 7283, &mut String::new());
}
