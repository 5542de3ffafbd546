use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use postern_admin::{AddOperator, ErrorKind, OperatorInfo, Request, Role};
use postern_names::{is_same_name, name_key};
use postern_operator::{Client, Profile};
use postern_wire::{Entropy, SigningKey};

use crate::context::Context;
use crate::exit::bad_input;
use crate::files::{ensure_absent, read_root};
use crate::human;
use crate::options::{self, Consent, duration_ms, word};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a key for an operator, in a file to hand to them
    Add {
        name: String,
        /// viewer (looks), issuer (adds devices and grants), revoker (revokes and suspends) or admin (all)
        #[arg(long, value_parser = word::<Role>)]
        role: Role,
        /// The key changes nothing outside these missions
        #[arg(long = "mission", value_name = "MISSION", value_parser = options::name)]
        missions: Vec<String>,
        /// How long the key works
        #[arg(long = "for", value_name = "TIME", default_value = "90d", value_parser = duration_ms)]
        valid_ms: u64,
        /// The new operator's admin.toml
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Act with the root.key that `postern init` made, when no admin's key is left
        #[arg(long, value_name = "FILE")]
        root_key: Option<PathBuf>,
    },
    /// Set anew how long an operator's key works, its role and its missions
    Renew {
        name: String,
        /// [default: its present role]
        #[arg(long, value_parser = word::<Role>)]
        role: Option<Role>,
        /// Limit the key to these missions [default: its present ones]
        #[arg(long = "mission", value_name = "MISSION", value_parser = options::name)]
        missions: Vec<String>,
        /// Take its limit to missions away
        #[arg(long, conflicts_with = "missions")]
        all_missions: bool,
        #[arg(long = "for", value_name = "TIME", default_value = "90d", value_parser = duration_ms)]
        valid_ms: u64,
    },
    /// List the operators
    List,
    /// Refuse an operator's key for good. For what it issued, see `postern revoke --issued-by`
    Revoke {
        name: String,
        #[command(flatten)]
        consent: Consent,
    },
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    let mut admin = context.admin()?;
    match command {
        Command::Add { name, role, missions, valid_ms, out, root_key } => {
            let left_behind = Profile::load(&out).ok().filter(|it| it.root == admin.profile().root);
            if left_behind.is_none() {
                ensure_absent(&out)?;
            }
            if let Some(path) = root_key {
                admin.act_as(&read_root(&path, &admin)?);
            }
            let key = left_behind
                .as_ref()
                .map_or_else(|| SigningKey::generate(&mut Entropy::from_os()), Profile::key);
            let add = AddOperator { name, key: key.public(), role, valid_ms, missions };
            if left_behind.is_none() {
                // Saved first, so that the authority never trusts a key that was lost on the way.
                admin.profile().with_key(&key).save(&out).map_err(bad_input)?;
            } else if !is_repeat(&mut admin, &add)? {
                ensure_absent(&out)?;
            }
            let added = admin.ask(Request::AddOperator(add));
            if left_behind.is_none()
                && added.as_ref().is_err_and(|error| error.kind != ErrorKind::Unavailable)
            {
                std::fs::remove_file(&out)?;
            }
            context.out.list(&[added?], HEADINGS, cells)?;
            context
                .out
                .hint(format!("Hand them {} over a safe channel, and delete your copy.", out.display()));
            Ok(())
        }
        Command::Renew { name, role, missions, all_missions, valid_ms } => {
            let missions = (all_missions || !missions.is_empty()).then_some(missions);
            context.out.list(&[admin.renew_operator(name, role, missions, valid_ms)?], HEADINGS, cells)
        }
        Command::List => {
            context.out.list(&admin.ask::<Vec<OperatorInfo>>(Request::ListOperators)?, HEADINGS, cells)
        }
        Command::Revoke { name, consent: Consent { reason, yes } } => {
            context.out.confirm(&format!("Revoke the key of the operator {name} for good?"), yes)?;
            super::revocation::commit_one(Request::RevokeOperator { name, reason }, context)
        }
    }
}

/// Whether the key is from an earlier attempt: nobody has it yet, or just this operator does.
fn is_repeat(admin: &mut Client, add: &AddOperator) -> Result<bool> {
    let operators: Vec<OperatorInfo> = admin.ask(Request::ListOperators)?;
    let keys = |names: &[String]| BTreeSet::from_iter(names.iter().map(|it| name_key(it).into_owned()));
    Ok(operators.iter().filter(|it| it.key == add.key).all(|it| {
        is_same_name(&it.name, &add.name)
            && it.revocation.is_none()
            && (it.role, keys(&it.missions)) == (add.role, keys(&add.missions))
    }))
}

const HEADINGS: [&str; 6] = ["operator", "role", "missions", "expires", "added by", "revoked by number"];

fn cells(operator: &OperatorInfo) -> [String; 6] {
    let OperatorInfo { name, role, missions, expires_at, added_by, revocation, .. } = operator;
    let expires = expires_at.map_or_else(|| "never".into(), human::time);
    let missions = if missions.is_empty() { "all".into() } else { missions.join(", ") };
    [
        name.clone(),
        human::word(role),
        missions,
        expires,
        human::or_dash(Some(added_by)),
        human::or_dash(*revocation),
    ]
}
