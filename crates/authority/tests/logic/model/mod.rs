//! Plays random operators' commands on the real authority and on a model of what becomes of each accepted bundle,
//! and checks that no restore changes what the authority remembers.
//! `POSTERN_MODEL_SEEDS=FROM..TO` sets the seeds.

mod command;
mod gates;
mod memory;
mod missions;
mod network;
mod rules;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use postern_admin::{ErrorKind, Talk};
use rayon::prelude::*;

use command::{Command, Dice, LIMITED};
use gates::Mailboxes;
pub(crate) use gates::terms;
use network::Network;
use rules::{Model, Refusal};

const STEPS: usize = 60;
const QUICK_SEEDS: Range<u64> = 0..200;

/// Adds a line to `story` for each command.
fn play(seed: u64, story: &mut String) {
    let (mut dice, mut network) = (Dice::new(seed), Network::new(seed));
    let (mut model, mut mailboxes) = (Model::new(), Mailboxes::default());
    for step in 1..=STEPS {
        let (operator, command) = dice.draw(step);
        *story += &format!("\n{step:3} {operator:5} {command:?}");
        let (answer, before) = (network.obey(operator, &command), model.clone());
        // The model does not say which of these must be refused, only that a refusal changes nothing.
        let is_excused = answer.as_ref().is_err_and(|error| match command {
            _ if operator == LIMITED && error.kind == ErrorKind::Forbidden => true,
            Command::SyncRoster { insists: false, .. } => error.message.contains("--dry-run"),
            _ => false,
        });
        let expected = if is_excused { Err(Refusal) } else { model.obey(operator, &command, step) };
        *story += &format!(": {expected:?}");
        if operator == LIMITED {
            assert_eq!(model.beyond_limit(), before.beyond_limit(), "a limited key has reached too far");
        }
        if let Some(preview) = network.preview.as_ref().filter(|_| answer.is_ok()) {
            let (before, after) = (before.held_edges(), model.held_edges());
            let done = ((&after - &before).len(), (&before - &after).len());
            assert_eq!((preview.ended, preview.reopened), done, "the preview is not what is done");
        }
        match (answer, expected) {
            (Ok(()), Ok(())) => {}
            (Err(error), Err(_)) if error.kind != ErrorKind::Unavailable => {}
            // With nothing to free or drop these are refused. The gates show whether there was nothing.
            (Err(error), Ok(())) if matches!(command, Command::Release { .. } | Command::Discard(_)) => {
                assert_eq!(error.kind, ErrorKind::Refused)
            }
            // A mission that has neither members nor a rule may be forgotten.
            (Err(error), Ok(())) if matches!(command, Command::ChangeMembers { leave: Some(_), .. }) => {
                assert_eq!(error.kind, ErrorKind::NotFound);
                assert!(
                    command::NAMES.iter().all(|name| model.missions.of(name) == before.missions.of(name))
                );
                model = before;
            }
            // Nor does a rule that permits nothing make one.
            (Err(error), Ok(())) if matches!(command, Command::SetRule { mission, talk: Talk::None, .. } if before.missions.is_unused(mission)) =>
            {
                assert_eq!(error.kind, ErrorKind::NotFound);
                model = before;
            }
            (answer, _) => panic!("the authority answered {answer:?}"),
        }
        mailboxes.judge(&network, &mut model, step);
    }
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("POSTERN_MODEL_SEEDS") else { return QUICK_SEEDS };
    let (from, to) = range.split_once("..").expect("POSTERN_MODEL_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn random_commands_let_phones_collect_only_what_the_model_does() {
    let failure = |seed| {
        let mut story = String::new();
        let panic = catch_unwind(AssertUnwindSafe(|| play(seed, &mut story))).err()?;
        let message = panic.downcast_ref::<String>().map_or("see above", String::as_str);
        Some((story.lines().count(), format!("seed {seed}:{story}\n{message}")))
    };
    let failures: Vec<_> = seeds().into_par_iter().filter_map(failure).collect();
    if let Some((_, shortest)) = failures.iter().min() {
        let all: Vec<_> = failures.iter().filter_map(|(_, story)| story.split(':').next()).collect();
        panic!("of the seeds {:?}, these disagree: {}. The shortest is {shortest}", seeds(), all.join(", "));
    }
}
