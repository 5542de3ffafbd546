//! What operators may try, and how a seed draws it. Most draws make sense, and some are meant to be refused.

use postern_admin::{Action, RelayChange, Role, Talk};
use postern_wire::Entropy;

pub(super) type Name = &'static str;
/// The sender's name and the recipient's.
pub(super) type Ends = (Name, Name);
/// Counts commands. Moment `n` lies between the commands of steps `n` and `n + 1`.
pub(super) type Step = usize;

pub(super) const NAMES: [Name; 5] = ["ana", "ben", "cem", "dee", "eli"];
pub(super) const MISSIONS: [Name; 2] = ["red", "blue"];
const ROLES: [Role; 4] = [Role::Viewer, Role::Issuer, Role::Revoker, Role::Admin];
/// With the roles that they start with. The first is the network's own, and stays an admin.
pub(super) const OPERATORS: [(Name, Role); 5] = [
    (FIRST, Role::Admin),
    ("ivy", Role::Issuer),
    ("rex", Role::Revoker),
    ("val", Role::Viewer),
    (LIMITED, Role::Admin),
];
pub(super) const FIRST: Name = "first";
/// This operator's key is limited to the first mission.
pub(super) const LIMITED: Name = "lim";

#[derive(Debug, Clone)]
pub(super) enum Command {
    /// Names and their missions.
    AddDevices(Vec<(Name, Name)>),
    SetRule {
        mission: Name,
        talk: Talk,
        until_day: u64,
    },
    /// Only the rule's end.
    SetEnd {
        mission: Name,
        until_day: u64,
    },
    ChangeMembers {
        names: Vec<Name>,
        join: Option<(Name, Option<bool>)>,
        leave: Option<Name>,
    },
    SyncRoster {
        /// A name, a mission, and whether it leads that.
        rows: Vec<(Name, Name, Option<bool>)>,
        /// Whether it is to be done however unusual it is.
        insists: bool,
    },
    /// The names of which it says that they have left.
    RefusedRoster(Vec<Name>),
    /// A revocation that may be a late repeat.
    RevokeWithoutKey(Selector),
    Renew {
        within_days: u64,
        until_day: u64,
    },
    Replace(Name),
    ReplaceBroken(Name),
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
    Discard(Name),
    SetRole(Name, Role),
    RotateKey {
        retire_older: bool,
    },
    ReplaceNode,
    ConfirmTime,
    /// A relay is invited, and starts only after the next mishap.
    AddRelay,
    ChangeRelay {
        relay: usize,
        change: RelayChange,
    },
    BackUp,
    /// Done at the machines, so it takes no role.
    Mishap(Mishap),
    /// The authority is down for so long.
    Outage {
        days: u64,
    },
}

#[derive(Debug)]
pub(super) enum Turn {
    Alone(Name, Command),
    /// While a relay is silent, so that the first attempt is still pending.
    Repeated(Command),
    /// Both are under way before either is applied.
    Overlapping([Command; 2]),
}

impl Turn {
    pub(super) fn commands(&self) -> &[Command] {
        match self {
            Self::Alone(_, command) | Self::Repeated(command) => std::slice::from_ref(command),
            Self::Overlapping(commands) => commands,
        }
    }

    pub(super) fn steps(&self) -> usize {
        self.commands().len()
    }
}

impl Command {
    pub(super) fn changes_permissions(&self) -> bool {
        use Command::*;
        let is_about_edges = matches!(self, Grant { .. } | Renew { .. } | Restrict(..) | Release { .. });
        is_about_edges
            || matches!(self, SetRule { .. } | SetEnd { .. } | ChangeMembers { .. } | SyncRoster { .. })
            || self.is_replacement()
    }

    /// One of their orders may refuse either. Where they overlap, the authority takes the safer part of each and says so.
    fn contradicts(&self, other: &Self) -> bool {
        (self.is_replacement() && other.is_replacement())
            || matches!((self, other), (Self::Grant { .. }, Self::Restrict(Action::Revoke, _)))
            || matches!(
                (self, other),
                (Self::Grant { edges: Edges::Typed(_) | Edges::Mission(_), .. }, Self::SyncRoster { .. })
            )
            || matches!(
                (self, other),
                (Self::ReplaceBroken(_), Self::Restrict(Action::Revoke | Action::Suspend, _))
            )
    }

    fn is_replacement(&self) -> bool {
        matches!(self, Self::Replace(_) | Self::ReplaceBroken(_))
    }

    /// What it takes in any case. Granting a revoked edge again takes more.
    pub(super) fn role(&self) -> Role {
        match self {
            Self::Mishap(_) | Self::Outage { .. } => Role::Viewer,
            Self::AddDevices(_)
            | Self::Grant { edges: Edges::Import(_) | Edges::Typed(_) | Edges::Mission(_), .. } => {
                Role::Issuer
            }
            Self::Renew { .. }
            | Self::ChangeMembers { join: Some((_, None | Some(true))), leave: None, .. } => Role::Issuer,
            Self::ChangeMembers { join: None, .. }
            | Self::Restrict(..)
            | Self::RevokeWithoutKey(_)
            | Self::Release { .. }
            | Self::Discard(_) => Role::Revoker,
            _ => Role::Admin,
        }
    }
}

#[derive(Debug, Clone)]
pub(super) enum Edges {
    Import(Vec<Ends>),
    Typed(Vec<Ends>),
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

type Draw = fn(&mut Dice, Step) -> Command;

/// Each kind of command, and how often it comes on average.
const KINDS: [(usize, Draw); 25] = [
    (10, |dice, _| dice.rule()),
    (8, |dice, _| Command::ChangeMembers {
        names: dice.some(2, Dice::name),
        join: Some(dice.part()),
        leave: None,
    }),
    (8, |dice, _| Command::ChangeMembers {
        names: dice.some(2, Dice::name),
        join: None,
        leave: Some(dice.pick(&MISSIONS)),
    }),
    (4, |dice, _| Command::ChangeMembers {
        names: vec![dice.name()],
        join: Some(dice.part()),
        leave: Some(dice.pick(&MISSIONS)),
    }),
    (8, |dice, _| dice.roster()),
    (3, |dice, _| Command::Renew { within_days: dice.day(), until_day: dice.day() }),
    (4, |dice, _| Command::ReplaceBroken(dice.name())),
    (3, |dice, _| Command::AddDevices(dice.some(3, Dice::device_row))),
    (12, |dice, _| Command::Replace(dice.name())),
    (5, |dice, _| Command::ReplaceRevoked(dice.some(3, Dice::name))),
    (20, |dice, _| Command::Grant { edges: dice.edges(), until_day: dice.day(), regrant: !dice.one_in(3) }),
    (8, |dice, step| dice.restrict(Action::Revoke, step)),
    (10, |dice, step| dice.restrict(Action::Suspend, step)),
    (10, |dice, step| dice.restrict(Action::Resume, step)),
    (10, |dice, step| Command::Release { name: dice.name(), before: dice.moment(step) }),
    (2, |dice, _| Command::Discard(dice.name())),
    (2, |dice, _| Command::SetRole(dice.pick(&OPERATORS[1..]).0, dice.pick(&ROLES))),
    (2, |dice, _| Command::RotateKey { retire_older: dice.one_in(2) }),
    (1, |_, _| Command::ReplaceNode),
    (1, |_, _| Command::ConfirmTime),
    (1, |_, _| Command::AddRelay),
    (3, |dice, step| Command::ChangeRelay { relay: dice.below(3), change: dice.relay_change(step) }),
    (4, |_, _| Command::BackUp),
    (4, |dice, _| Command::Mishap(Mishap::Restore { backup: dice.below(64) })),
    (2, |dice, _| {
        let relay = dice.below(64);
        Command::Mishap(dice.pick(&[Mishap::WipeAuthority, Mishap::WipeRelay { relay }]))
    }),
];

/// Each seed has its own cast, and its own mix of commands. Faults that take four steps on one edge hardly
/// ever come up where every seed does a little of everything.
pub(super) struct Dice {
    entropy: Entropy,
    names: &'static [Name],
    mix: Vec<Draw>,
    events: Option<Events>,
    has_doubts: bool,
}

#[derive(Default)]
struct Events {
    has_outages: bool,
    today: u64,
    /// The first steps of overlapping commands. No moment follows those.
    overlaps: Vec<Step>,
}

/// Each doubles the histories that may have to be followed.
const OVERLAPS_MAX: usize = 4;

impl Dice {
    pub(super) fn new(seed: u64) -> Self {
        let mut dice = Self {
            entropy: Entropy::from_seed(seed),
            names: &NAMES,
            mix: Vec::new(),
            events: None,
            has_doubts: false,
        };
        dice.names = &NAMES[..2 + dice.below(NAMES.len() - 1)];
        for (weight, draw) in KINDS {
            let times = weight * dice.pick(&[0, 1, 1, 3]);
            dice.mix.extend(std::iter::repeat_n(draw, times));
        }
        dice
    }

    pub(super) fn eventful(seed: u64) -> Self {
        let mut dice = Self::new(seed);
        let has_outages = dice.one_in(2);
        let set_end: Draw =
            |dice, _| Command::SetEnd { mission: dice.pick(&MISSIONS), until_day: dice.day() };
        let outage: Draw = |dice, _| Command::Outage { days: 1 + dice.entropy.below(8) };
        let share = 1 + dice.mix.len() / 20;
        dice.mix.extend(std::iter::repeat_n(set_end, share));
        dice.mix.extend(std::iter::repeat_n(outage, if has_outages { 3 * share } else { 0 }));
        Self { events: Some(Events { has_outages, ..Events::default() }), ..dice }
    }

    pub(super) fn with_doubts(mut self) -> Self {
        let draws: [Draw; 4] = [
            |dice, _| Command::RefusedRoster(dice.some(3, Dice::name)),
            |dice, _| Command::RevokeWithoutKey(Selector::Device(dice.name())),
            |dice, _| Command::RevokeWithoutKey(Selector::Edge(dice.ends())),
            |dice, _| dice.roster(),
        ];
        let share = 1 + self.mix.len() / 12;
        self.mix.extend(draws.into_iter().flat_map(|it| std::iter::repeat_n(it, share)));
        Self { has_doubts: true, ..self }
    }

    pub(super) fn is_eventful(&self) -> bool {
        self.events.is_some()
    }

    pub(super) fn draw_turn(&mut self, step: Step) -> Turn {
        let (operator, command) = self.draw(step);
        if self.events.is_none() || step <= 2 {
            return Turn::Alone(operator, command);
        }
        let (fortune, other) = (self.below(10), self.draw(step).1);
        let events = self.events.get_or_insert_default();
        match command {
            Command::Outage { days } => events.today += days,
            _ if !command.changes_permissions() => {}
            _ if fortune == 0 && !command.is_replacement() => return Turn::Repeated(command),
            _ if fortune < 3
                && other.changes_permissions()
                && !(command.contradicts(&other) || other.contradicts(&command))
                && events.overlaps.len() < OVERLAPS_MAX =>
            {
                events.overlaps.push(step);
                return Turn::Overlapping([command, other]);
            }
            _ => {}
        }
        Turn::Alone(operator, command)
    }

    /// The command and who gives it. The first two steps set up a network in which things can happen.
    fn draw(&mut self, step: Step) -> (Name, Command) {
        let command = match step {
            1 => {
                Command::AddDevices(self.first_names().iter().map(|name| (*name, mission_of(name))).collect())
            }
            2 if self.one_in(2) => {
                Command::SetRule { mission: MISSIONS[0], talk: Talk::All, until_day: self.day() }
            }
            2 => {
                let names = self.first_names();
                let pairs = names.iter().flat_map(|from| names.iter().map(|to| (*from, *to)));
                let edges = Edges::Import(pairs.filter(|(from, to)| from != to).collect());
                Command::Grant { edges, until_day: self.day(), regrant: false }
            }
            _ => self.pick(&self.mix.clone())(self, step),
        };
        let has_role = |(_, role): &(Name, Role)| role.covers(command.role());
        let is_anyone = step > 2 && self.one_in(5);
        // The model does not say which holds a limited key's roster may settle.
        let may_be_limited = step > 2 && !(self.has_doubts && matches!(command, Command::SyncRoster { .. }));
        let operators = OPERATORS.into_iter().filter(|it| may_be_limited || it.0 != LIMITED);
        let operators: Vec<_> = operators.filter(|it| is_anyone || has_role(it)).collect();
        (self.pick(&operators).0, command)
    }

    /// A larger cast leaves some to be added later.
    fn first_names(&self) -> &'static [Name] {
        &self.names[..self.names.len() / 2 + 1]
    }

    fn device_row(&mut self) -> (Name, Name) {
        let name = self.name();
        (name, if self.one_in(10) { self.pick(&MISSIONS) } else { mission_of(name) })
    }

    fn rule(&mut self) -> Command {
        let talk = self.pick(&[Talk::None, Talk::Leads, Talk::All, Talk::All]);
        Command::SetRule { mission: self.pick(&MISSIONS), talk, until_day: self.day() }
    }

    fn part(&mut self) -> (Name, Option<bool>) {
        (self.pick(&MISSIONS), self.pick(&[None, Some(true), Some(false)]))
    }

    fn roster(&mut self) -> Command {
        let mut rows = Vec::new();
        for (name, mission) in self.names.iter().flat_map(|name| MISSIONS.map(|mission| (*name, mission))) {
            let is_usual = mission == mission_of(name);
            rows.extend((self.one_in(4) != is_usual).then(|| (name, mission, self.part().1)));
        }
        if self.one_in(3) {
            rows.retain(|row| row.1 == MISSIONS[0]);
        }
        Command::SyncRoster { rows, insists: !self.one_in(4) }
    }

    fn edges(&mut self) -> Edges {
        match self.below(8) {
            0 => Edges::Sync(self.some(5, Self::ends)),
            1..3 => Edges::Mission(self.pick(&MISSIONS)),
            3..5 => Edges::Typed(self.some(2, Self::ends)),
            _ => Edges::Import(self.some(3, Self::ends)),
        }
    }

    fn restrict(&mut self, action: Action, step: Step) -> Command {
        let mut selectors = self.some(2, |dice| match dice.below(8) {
            0 => Selector::Mission(dice.pick(&MISSIONS)),
            1..4 => Selector::Device(dice.name()),
            _ => Selector::Edge(dice.ends()),
        });
        if self.one_in(4) {
            let since = (!self.one_in(3)).then(|| self.moment(step));
            selectors[0] = Selector::IssuedBy { operator: self.pick(&OPERATORS).0, since };
        }
        Command::Restrict(action, selectors)
    }

    fn relay_change(&mut self, step: Step) -> RelayChange {
        match self.below(3) {
            0 => RelayChange::Maintenance { for_ms: 3_600_000 },
            1 => RelayChange::Address(format!("moved:{step}")),
            _ => RelayChange::Activate,
        }
    }

    fn name(&mut self) -> Name {
        self.pick(self.names)
    }

    fn ends(&mut self) -> Ends {
        let (from, hops) = (self.below(self.names.len()), 1 + self.below(self.names.len() - 1));
        (self.names[from], self.names[(from + hops) % self.names.len()])
    }

    /// Unless days pass, it is later than any bundle expires, so that no release has to make a grant longer.
    fn day(&mut self) -> u64 {
        match self.events.as_ref().filter(|it| it.has_outages) {
            Some(events) => events.today + 1 + self.entropy.below(20),
            None => 40 + self.entropy.below(99),
        }
    }

    /// Often a recent one.
    fn moment(&mut self, step: Step) -> Step {
        let reach = if self.one_in(2) { step } else { step.min(4) };
        let moment = step - 1 - self.below(reach);
        moment - usize::from(self.events.as_ref().is_some_and(|it| it.overlaps.contains(&moment)))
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
        self.entropy.below(bound as u64) as usize
    }
}

fn mission_of(name: Name) -> Name {
    MISSIONS[usize::from(NAMES[3..].contains(&name))]
}
