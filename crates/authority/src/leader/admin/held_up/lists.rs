//! A job repeats its sync for as long as that is not served. By then a later command may have taken someone out, whom
//! the job's older file would bring back.

use postern_admin::Error;
use postern_wire::Time;

use crate::leader::admin::session::call::Call;
use crate::leader::admin::session::check;
use crate::state::{Change, GrantIndex, Move, Part};

/// For a sync that would make these moves and open these edges. Only the first try after the outage is refused, since a
/// job ends on a refusal, and whoever asks again means it.
pub(crate) fn check_list_undoes_nothing(
    call: &mut Call,
    moves: &[Move],
    mut opened: impl Iterator<Item = GrantIndex>,
) -> Result<(), Error> {
    let (state, directory) = (call.state(), &call.state().directory);
    let key = call.key();
    let Some((list, asked_at)) =
        call.so_far.list.take().and_then(|it| Some((it, state.list_held_up_at(key, it)?)))
    else {
        return Ok(());
    };
    call.reign.log.send_along(Change::NoteHeldUpList(key, list, Time(0)));
    let has_left_since = |it: &&Move| {
        let mut left = directory.leavings().left_after(it.device, asked_at);
        it.part != Part::Outsider && left.any(|tag| tag == directory.missions().tag_of_name(&it.mission))
    };
    let is_closed_since = |it: &GrantIndex| {
        directory
            .holds()
            .on(directory.grants()[*it].id)
            .is_some_and(|hold| hold.since > asked_at && !hold.has_run_out)
    };
    let returning = moves.iter().find(has_left_since).map(|it| it.device);
    let Some(device) =
        returning.or_else(|| opened.find(is_closed_since).map(|it| directory.grants()[it].recipient))
    else {
        return Ok(());
    };
    Err(check::refused(format!(
        "nothing was changed: this list was held up at {}, and would give {:?} back what has been taken away since; sync \
         the newest file, or run this again if you mean it",
        check::date(state, asked_at),
        directory.devices()[device].name
    )))
}
