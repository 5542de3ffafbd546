//! Answers a list with one page, or with a stream of them.

use postern_admin::limits::PAGE_ITEMS_DEFAULT;
use postern_admin::{Page, Paging, Reply, Response};

use super::call::{BACKLOG_MAX, Call, Outcome, Step, done, repeat};

/// Keeps the leader from its checkpoints for about a millisecond.
const PART_ITEMS: usize = 2_000;

/// A stream has the rows that matched at its start, so that none is missed or repeated while the state changes.
pub(crate) fn answer<M: Send + 'static, T: 'static>(
    call: &mut Call,
    paging: Paging,
    matches: impl Iterator<Item = M>,
    describe: impl Fn(&Call, M) -> T + Send + 'static,
    respond: fn(Page<T>) -> Response,
) -> Outcome {
    let limit = paging.limit.unwrap_or(PAGE_ITEMS_DEFAULT);
    if !paging.streamed || limit <= PART_ITEMS {
        return done(respond(paging.page(matches, |found| describe(call, found))));
    }
    let matches: Vec<_> = matches.collect();
    let (total, mut offset) = (matches.len(), paging.offset);
    let mut rest = matches.into_iter().skip(offset).take(limit);
    let send_part = move |call: &mut Call| {
        if call.turn.net.backlog(call.link) > BACKLOG_MAX {
            return Ok(Step::Wait);
        }
        let items: Vec<_> = rest.by_ref().take(PART_ITEMS).map(|found| describe(call, found)).collect();
        offset += items.len();
        let page = respond(Page { items, total, next: (offset < total).then_some(offset) });
        if rest.len() == 0 {
            return done(page);
        }
        call.send(&Reply::Part(page));
        call.go_on();
        Ok(Step::Wait)
    };
    // The empty entry shows that this node still led when it looked.
    call.log(Vec::new(), |_| repeat(send_part))
}
