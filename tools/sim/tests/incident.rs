use postern_sim::{Scene, run_scene};
use rayon::prelude::*;

#[test]
fn four_faults_on_nine_relays_keep_no_phone_waiting_for_long() {
    assert_eq!(run_scene(Scene::Incident, 0, false).failures, [""; 0]);
}

#[test]
fn no_course_of_faults_that_forces_no_wait_costs_a_phone_over_a_moment() {
    let play = |seed| run_scene(Scene::Triples, seed, false).failures;
    assert_eq!((0..postern_sim::TRIPLES_COURSES).into_par_iter().flat_map(play).collect::<Vec<_>>(), [""; 0]);
}
