//! Replacements, backups, stored folders, wipes, rollbacks and retirements, in any order. After each, an operator does
//! only what `status` advises. Service must return, with the present nodes and every restriction in force.

mod site;

use postern_wire::Entropy;

use self::site::{ALL, Folder, Loss, Old, Site, Step};

const NORTH: usize = 0;
const SOUTH: usize = 1;
const WEST: usize = 2;

fn play(steps: impl IntoIterator<Item = Step>) -> Site {
    let mut site = Site::new();
    steps.into_iter().for_each(|step| site.take(step));
    site
}

fn lose(loss: Loss, zones: &[usize]) -> Step {
    Step::Lose(std::array::from_fn(|zone| zones.contains(&zone).then_some(loss)))
}

fn restore(backup: usize, folder: Folder) -> Loss {
    Loss::Restored { backup, folder }
}

#[test]
fn a_rollback_brings_no_replaced_node_back() {
    let rollback = Loss::RolledBack { copy: 1, is_data_only: false };
    play([Step::Copy, Step::Replace(NORTH, Old::Returns), Step::Retire, lose(rollback, &[SOUTH, WEST])]);
}

#[test]
fn stored_folders_learn_of_a_replacement_from_the_backup() {
    let mixed = [Folder::Present, Folder::Present, Folder::Stored].map(|folder| Some(restore(1, folder)));
    play([
        Step::Replace(NORTH, Old::Dead),
        Step::Backup,
        Step::Lose(mixed),
        lose(restore(1, Folder::Stored), &ALL),
    ]);
}

#[test]
fn stored_folders_learn_of_three_replacements_from_the_relays() {
    play(
        ALL.map(|zone| Step::Replace(zone, Old::Dead))
            .into_iter()
            .chain([lose(restore(0, Folder::Stored), &ALL)]),
    );
}

#[test]
fn empty_nodes_found_a_log_though_they_have_heard_a_replaced_nodes_vote() {
    play([Step::Replace(NORTH, Old::Returns), lose(Loss::Stored { has_data: true }, &ALL)]);
}

#[test]
fn a_stored_folder_rejoins_after_a_replacement_and_a_restore() {
    let stored = Loss::Stored { has_data: false };
    play([Step::Replace(NORTH, Old::Dead), lose(restore(0, Folder::Present), &ALL), lose(stored, &[WEST])]);
}

#[test]
fn one_node_from_an_earlier_history_rolls_nothing_back_however_high_its_terms() {
    let mut site = play([Step::Restart, Step::Restart, Step::Restart, Step::Backup, Step::Copy]);
    [lose(Loss::Wiped, &ALL), Step::Rotate].into_iter().for_each(|step| site.take(step));
    for loss in [restore(1, Folder::Present), Loss::RolledBack { copy: 1, is_data_only: true }] {
        site.take(lose(loss, &[WEST]));
        assert_eq!(site.advice_taken(), [""; 0], "the key was lost");
    }
}

#[test]
fn a_relay_that_knows_only_replaced_nodes_learns_the_way_from_its_peers() {
    play([Step::ReplaceAllWithout(WEST), Step::WipeRelay(SOUTH)]);
}

#[test]
fn an_old_folder_rejoins_after_both_other_nodes_were_replaced() {
    for loss in [Loss::Stored { has_data: false }, Loss::RolledBack { copy: 1, is_data_only: false }] {
        let replacements = [NORTH, WEST].map(|zone| Step::Replace(zone, Old::Dead));
        play([Step::Copy, replacements[0], replacements[1], Step::Lose([None, Some(loss), None])]);
    }
}

#[test]
fn rolled_back_nodes_do_not_go_on_with_a_node_that_tells_them_of_its_own_replacement() {
    let rollback = Some(Loss::RolledBack { copy: 1, is_data_only: false });
    let losses = Step::Lose([rollback, Some(restore(0, Folder::Stored)), rollback]);
    play([Step::Copy, Step::Retire, Step::Replace(SOUTH, Old::RunsOn), losses]);
}

#[test]
fn a_leader_that_has_heard_no_relay_does_not_settle_who_the_nodes_are() {
    let rollback = Loss::RolledBack { copy: 1, is_data_only: false };
    play([Step::Copy, Step::Replace(WEST, Old::Dead), Step::LoseUnheard(rollback, [NORTH, SOUTH])]);
}

fn draw(dice: &mut Entropy, site: &Site) -> Step {
    let mut below = |bound: usize| dice.below(bound as u64) as usize;
    match below(13) {
        0..3 => Step::Replace(below(3), [Old::Dead, Old::Returns, Old::RunsOn][below(3)]),
        3 => [Step::Retire, Step::Rotate][below(2)],
        4 => Step::Revoke,
        12 => Step::WipeRelay(below(3)),
        _ => {
            let (spared, is_alike) = ([3, 3, 0, 1, 2][below(5)], below(2) == 0);
            let is_alone = below(4) == 0;
            let mut loss = || match below(6) {
                0 => Loss::Wiped,
                1 => Loss::Stored { has_data: below(2) == 0 },
                2 | 3 => Loss::RolledBack { copy: below(site.copies()), is_data_only: below(2) == 0 },
                _ => restore(below(site.backups()), [Folder::Present, Folder::Stored][below(2)]),
            };
            let losses = [loss(), loss(), loss()];
            let is_hit = |zone| if is_alone { zone == spared % 3 } else { zone != spared };
            Step::Lose(ALL.map(|zone| is_hit(zone).then_some(losses[if is_alike { 0 } else { zone }])))
        }
    }
}

fn play_seed(seed: u64) {
    println!("seed {seed}");
    let (mut dice, mut site) = (Entropy::from_seed(seed), play([Step::Revoke]));
    for _ in 0..7 {
        let step = draw(&mut dice, &site);
        site.take(step);
        [Step::Backup, Step::Copy]
            .into_iter()
            .filter(|_| dice.below(3) == 0)
            .for_each(|step| site.take(step));
    }
}

#[test]
fn a_first_drawn_history_ends_in_service() {
    play_seed(1);
}

#[test]
fn a_second_drawn_history_ends_in_service() {
    play_seed(2);
}

#[test]
#[ignore = "plays the seed in POSTERN_RECOVERY_SEED"]
fn a_chosen_history_ends_in_service() {
    play_seed(std::env::var("POSTERN_RECOVERY_SEED").map_or(3, |seed| seed.parse().unwrap()));
}
