//! What operators may try, and how a seed draws it. Most draws make sense, and some are meant to be refused.

use postern_admin::{Action, Role};
use postern_wire::Entropy;

pub(super) type Name = &'static str;
/// The sender's name and the recipient's.
pub(super) type Ends = (Name, Name);
/// Counts commands. Moment `n` lies between the commands of steps `n` and `n + 1`.
pub(super) type Step = usize;

const NAMES: [Name; 5] = ["ana", "ben", "cem", "dee", "eli"];
const MISSIONS: [Name; 2] = ["red", "blue"];
const ROLES: [Role; 4] = [Role::Viewer, Role::Issuer, Role::Revoker, Role::Admin];
/// With the roles that they start with. The first is the network's own, and stays an admin.
pub(super) const OPERATORS: [(Name, Role); 4] =
    [("first", Role::Admin), ("ivy", Role::Issuer), ("rex", Role::Revoker), ("val", Role::Viewer)];

#[derive(Debug, Clone)]
pub(super) enum Command {
    /// Names and their missions.
    AddDevices(Vec<(Name, Name)>),
    Replace(Name),
    ReplaceRevoked(Vec<Name>),
    Grant {
        edges: Edges,
        until_day: u64,
        regrant: bool,
    },
    Restrict(Action, Vec<Selector>),
    Release {
        name: Name,
        before: Step,
    },
    SetRole(Name, Role),
    RotateKey {
        retire_older: bool,
    },
    ReplaceNode,
    BackUp,
    /// Done at the machines, so it takes no role.
    Mishap(Mishap),
}

#[derive(Debug, Clone)]
pub(super) enum Edges {
    Import(Vec<Ends>),
    Sync(Vec<Ends>),
    Mission(Name),
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Selector {
    Device(Name),
    Edge(Ends),
    Mission(Name),
    IssuedBy { operator: Name, since: Option<Step> },
}

/// Each number picks among those that there are.
#[derive(Debug, Clone, Copy)]
pub(super) enum Mishap {
    Restore { backup: usize },
    WipeAuthority,
    WipeRelay { relay: usize },
}

pub(super) struct Dice(Entropy);

impl Dice {
    pub(super) fn new(seed: u64) -> Self {
        Self(Entropy::from_seed(seed))
    }

    pub(super) fn operator(&mut self) -> Name {
        if self.one_in(2) { OPERATORS[0].0 } else { self.pick(&OPERATORS).0 }
    }

    pub(super) fn command(&mut self, step: Step) -> Command {
        match self.below(100) {
            // A network needs devices before much else can happen in it.
            _ if step <= 3 => self.add_devices(),
            0..8 => self.add_devices(),
            8..20 => Command::Replace(self.pick(&NAMES)),
            20..25 => Command::ReplaceRevoked(self.some(3, |dice| dice.pick(&NAMES))),
            25..48 => Command::Grant {
                edges: self.edges(),
                until_day: 1 + self.0.below(99),
                regrant: self.one_in(2),
            },
            48..58 => self.restrict(Action::Revoke, step),
            58..68 => self.restrict(Action::Suspend, step),
            68..77 => self.restrict(Action::Resume, step),
            77..85 => Command::Release { name: self.pick(&NAMES), before: self.moment(step) },
            85..87 => Command::SetRole(self.pick(&OPERATORS[1..]).0, self.pick(&ROLES)),
            87..89 => Command::RotateKey { retire_older: self.one_in(2) },
            89..90 => Command::ReplaceNode,
            90..94 => Command::BackUp,
            94..98 => Command::Mishap(Mishap::Restore { backup: self.below(64) }),
            98 => Command::Mishap(Mishap::WipeAuthority),
            _ => Command::Mishap(Mishap::WipeRelay { relay: self.below(64) }),
        }
    }

    fn add_devices(&mut self) -> Command {
        Command::AddDevices(self.some(3, |dice| {
            let at = dice.below(NAMES.len());
            (NAMES[at], if dice.one_in(10) { dice.pick(&MISSIONS) } else { MISSIONS[at % MISSIONS.len()] })
        }))
    }

    fn edges(&mut self) -> Edges {
        match self.below(8) {
            0 => Edges::Sync(self.some(5, Self::ends)),
            1..4 => Edges::Mission(self.pick(&MISSIONS)),
            _ => Edges::Import(self.some(3, Self::ends)),
        }
    }

    fn restrict(&mut self, action: Action, step: Step) -> Command {
        let mut selectors = self.some(2, |dice| match dice.below(8) {
            0 => Selector::Mission(dice.pick(&MISSIONS)),
            1..4 => Selector::Device(dice.pick(&NAMES)),
            _ => Selector::Edge(dice.ends()),
        });
        if self.one_in(6) {
            let since = (!self.one_in(3)).then(|| self.moment(step));
            selectors[0] = Selector::IssuedBy { operator: self.operator(), since };
        }
        Command::Restrict(action, selectors)
    }

    /// Often within a mission, where most edges are.
    fn ends(&mut self) -> Ends {
        let from = self.below(NAMES.len());
        let hops = if self.one_in(2) { MISSIONS.len() } else { 1 + self.below(NAMES.len() - 1) };
        (NAMES[from], NAMES[(from + hops) % NAMES.len()])
    }

    /// Often a recent one.
    fn moment(&mut self, step: Step) -> Step {
        let reach = if self.one_in(2) { step } else { step.min(4) };
        step - 1 - self.below(reach)
    }

    fn some<T>(&mut self, most: usize, draw: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..=self.below(most)).map(|_| draw(self)).collect()
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    fn below(&mut self, bound: usize) -> usize {
        self.0.below(bound as u64) as usize
    }
}
