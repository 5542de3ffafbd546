//! Works out from the recorded faults when a relay surely had no way to a checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Micros;
use crate::timeline::{NEVER, NodeFault};

#[derive(Clone, Copy, Default)]
struct Plight {
    dead: bool,
    paused: bool,
    cut: bool,
    /// These two may keep a relay from news, but need not.
    detoured: bool,
    throttled: bool,
}

impl Plight {
    fn suffer(&mut self, action: &str) {
        match action {
            "kill" | "wipe" | "rollback" | "corrupt" => *self = Self { dead: true, paused: false, ..*self },
            "start" => self.dead = false,
            "pause" => self.paused = !self.dead,
            "resume" => self.paused = false,
            "cut" | "cut_authority" => self.cut = true,
            "cut_direct" => self.detoured = true,
            "heal" => (self.cut, self.detoured) = (false, false),
            "throttle" => self.throttled = true,
            "unthrottle" => self.throttled = false,
            _ => {}
        }
    }

    fn is_out(self) -> bool {
        self.dead || self.paused || self.cut
    }

    fn is_troubled(self) -> bool {
        self.is_out() || self.detoured || self.throttled
    }
}

/// The spans in which `relay`, named `relay:ZONE:INDEX`, or most of the authority was out of reach.
pub(crate) fn isolated(relay: &str, faults: &[NodeFault]) -> Vec<Range<Micros>> {
    let zone = relay.split(':').nth(1).unwrap_or_default();
    let (mut own, mut authorities) = (Plight::default(), authority_nodes(faults));
    let mut spans = Vec::new();
    for NodeFault { at, action, target } in faults {
        let undoes = matches!(&**action, "start" | "resume" | "heal");
        // Whether that parts the nodes from each other is the driver's choice.
        let everyone = target == "all" && action != "cut";
        if everyone || target == relay || target.strip_prefix("zone:") == Some(zone) {
            own.suffer(action);
        }
        for (node, plight) in &mut authorities {
            // The history does not say who led, so only an undoing is credited to every node.
            let leader = target == "authority:leader" && undoes;
            let hit = everyone || leader || target == "authority:all" || authority_zone(target) == Some(node);
            if hit && action != "cut_authority" {
                plight.suffer(action);
            }
        }
        extend(&mut spans, *at, own.is_out() || authorities.values().filter(|it| it.is_out()).count() >= 2);
    }
    spans
}

/// The spans in which any node was under a fault.
pub(crate) fn troubled(faults: &[NodeFault]) -> Vec<Range<Micros>> {
    let (mut targets, mut spans) = (BTreeMap::<&str, Plight>::new(), Vec::new());
    for NodeFault { at, action, target } in faults {
        targets.entry(target).or_default().suffer(action);
        if target == "all" {
            targets.values_mut().for_each(|plight| plight.suffer(action));
        }
        extend(&mut spans, *at, targets.values().any(|plight| plight.is_troubled()));
    }
    spans
}

fn authority_zone(target: &str) -> Option<&str> {
    let zone = target.strip_prefix("zone:").or(target.strip_prefix("authority:"));
    zone.filter(|zone| !matches!(*zone, "all" | "leader"))
}

/// Three nodes: those that faults name, and stand-ins for the rest.
fn authority_nodes(faults: &[NodeFault]) -> BTreeMap<&str, Plight> {
    let mut nodes: BTreeMap<_, _> = faults
        .iter()
        .filter_map(|fault| authority_zone(&fault.target))
        .map(|zone| (zone, Plight::default()))
        .collect();
    let unnamed = 3usize.saturating_sub(nodes.len());
    nodes.extend([":1", ":2", ":3"].into_iter().take(unnamed).map(|name| (name, Plight::default())));
    nodes
}

fn extend(spans: &mut Vec<Range<Micros>>, at: Micros, inside: bool) {
    match spans.last_mut().filter(|span| span.end == NEVER) {
        Some(open) if !inside => open.end = at,
        None if inside => spans.push(at..NEVER),
        _ => {}
    }
}
