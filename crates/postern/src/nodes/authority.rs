use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postern_admin::{
    ErrorKind, Extent, HeldUp, Member, NodeRequest, OperatorInfo, Request, Resumption, Status,
};
use postern_authority_node::NewNode;
use postern_operator::{Client, Contact, authority_time};
use postern_wire::{PublicKey, RequestId};
use serde_json::json;

use super::certifier::{Certifier, RootKey, own_nodes};
use crate::context::Context;
use crate::exit::{bad_input, unfinished};
use crate::files::{ensure_absent, read_root};
use crate::human;
use crate::output::{inert, progress, shell_word};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run one authority node, from a folder that `postern init` made
    Run {
        #[arg(long)]
        dir: PathBuf,
    },
    /// Tell the running nodes of a new network that it is new. Never do this after a loss of their data
    Found {
        /// The root.key that `postern init` made
        #[arg(long, value_name = "FILE")]
        root_key: PathBuf,
    },
    /// List the authority's nodes
    List {
        /// Also write their present addresses and keys to your admin.toml
        #[arg(long)]
        save: bool,
    },
    /// Make the folder for a node that will replace a zone's present one
    Prepare {
        /// The folder of any present node
        #[arg(long, value_name = "DIR")]
        from: PathBuf,
        /// The new folder
        #[arg(long)]
        dir: PathBuf,
        #[arg(long)]
        zone: String,
        /// As the other nodes will dial it
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Where it listens, if not at its address
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<SocketAddr>,
        /// Where it serves metrics
        #[arg(long, value_name = "IP:PORT")]
        metrics: Option<SocketAddr>,
    },
    /// Put a prepared, running node in the place of a zone's present one
    Replace {
        zone: String,
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// The public key that `prepare` printed
        #[arg(long)]
        key: PublicKey,
    },
    /// Save the authority's state to a file that only its nodes and the root key can decrypt
    Backup { file: PathBuf },
    /// Put a backup into a stopped node's folder. Do the same on all three
    Restore {
        file: PathBuf,
        #[arg(long)]
        dir: PathBuf,
        /// Needed only if all three nodes have been replaced since the backup
        #[arg(long, value_name = "FILE")]
        root_key: Option<PathBuf>,
    },
    /// Give the authority a new signing key
    RotateKey {
        #[command(flatten)]
        root_key: RootKey,
        /// For when a key has leaked: also refuse checkpoints under all earlier keys, and void all unused invites
        #[arg(long)]
        retire_older: bool,
        /// For `revocation_lost` in `status`, after a rollback of your own: go on without the committed revocations that the log lacks
        #[arg(long)]
        accept_lost_revocations: bool,
        /// For `nodes_unproven` in `status`: have relays believe these nodes. Give your own copies of their folders
        #[arg(long, value_name = "FOLDER", num_args = 3, action = clap::ArgAction::Set)]
        vouch_for: Option<Vec<PathBuf>>,
    },
    /// Have a restored authority go on without the relays that it cannot hear. This retires all earlier signing keys
    Resume {
        #[command(flatten)]
        root_key: RootKey,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Start deliveries after a restore, or without a held-up restriction that stops them all. Mail that is held stays held
    ResumeDeliveries {
        /// Instead give up these held-up restrictions, and free the mail that they hold. Only an admin gives up others'
        #[arg(long, value_name = "ID", num_args = 1..)]
        give_up: Vec<RequestId>,
        /// Act with the root.key that `postern init` made, in place of your own key
        #[arg(long, value_name = "FILE")]
        root_key: Option<PathBuf>,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Accept the nodes' wall clocks after a large step, or after every machine has rebooted
    ConfirmTime {
        /// Act with the root.key that `postern init` made, in place of your own key
        #[arg(long, value_name = "FILE")]
        root_key: Option<PathBuf>,
    },
}

pub(crate) fn run(command: Command, context: &Context) -> Result<()> {
    let out = context.out;
    match command {
        Command::Run { dir } => {
            super::start_logging();
            Ok(postern_authority_node::run(&dir)?)
        }
        Command::Found { root_key } => {
            let mut admin = context.admin()?;
            admin.act_as(&read_root(&root_key, &admin)?);
            admin.ask::<()>(Request::Found)?;
            let text = "The network is founded. Move the root key to offline storage once each zone has a running relay.";
            out.result(&json!({"state": "founded"}), text)
        }
        Command::List { save } => members(NodeRequest::List, save, context),
        Command::Prepare { from, dir, zone, address, listen, metrics } => {
            let node = NewNode { dir, zone, address, listen, metrics };
            let key = postern_authority_node::prepare(&from, &node)?.key;
            let text = format!(
                "Move {} to its machine and run `postern authority run --dir FOLDER` there. Then run:\n  \
                 postern authority replace {} --address {} --key {key}",
                node.dir.display(),
                shell_word(&node.zone),
                shell_word(&node.address),
            );
            out.result(
                &json!({"dir": node.dir, "zone": node.zone, "address": node.address, "key": key}),
                text,
            )
        }
        Command::Replace { zone, address, key } => {
            let request = |only_checks| NodeRequest::Replace {
                zone: zone.clone(),
                address: address.clone(),
                key,
                only_checks,
            };
            context.admin()?.ask::<Vec<Member>>(Request::Node(request(true)))?;
            members(request(false), true, context)?;
            out.note("Your admin.toml is up to date. Other operators run `postern authority list --save`.");
            Ok(())
        }
        Command::Backup { file } => {
            ensure_absent(&file)?;
            let saving = progress("Saving", None);
            let backup = context.admin()?.backup()?;
            postern_net::write_secret(&file, &backup)?;
            drop(saving);
            let size = human::bytes(backup.len() as u64);
            let text = format!("Saved {size} to {}. It holds the authority's secret keys.", file.display());
            out.result(&json!({"file": file, "bytes": backup.len()}), text)
        }
        Command::Restore { file, dir, root_key } => {
            let root = root_key.map(|path| postern_net::read_key(&path)).transpose().map_err(bad_input)?;
            if !postern_authority_node::restore(&dir, &file, root.as_ref())? {
                let text = "This node was no member when the backup was taken, and cannot decrypt it. Nothing was changed, and the nodes go on from the newest state that any of them has. If that goes for all three, or this node's data must go, repeat this with --root-key.";
                return out.result(&json!({"dir": dir, "state": "unchanged"}), text);
            }
            let text = "Restored. Start the nodes once all three are restored; relays then give back what came later. Repeat any revocation that was not committed. Nothing is delivered until you then run `postern authority resume-deliveries`.";
            out.result(&json!({"dir": dir, "state": "restored"}), text)
        }
        Command::RotateKey { root_key, retire_older, accept_lost_revocations, vouch_for } => {
            let mut admin = context.admin()?;
            let root = read_root(&root_key.file, &admin)?;
            // A restored authority may have lost the operator's own key.
            admin.act_as(&root);
            let mut certifier = Certifier::new(&root, &root_key, out);
            let vouched = vouch_for.map(|folders| own_nodes(&mut admin, &folders)).transpose()?;
            let replaced = context.admin()?.profile().replaced.clone();
            if let Some(members) =
                vouched.as_ref().filter(|it| it.iter().any(|node| replaced.contains(&node.key)))
            {
                save_members(members, context)?;
                out.note("Your admin.toml no longer lists any of these nodes as replaced.");
            }
            let nodes = vouched.map(Member::digest);
            let accepted =
                accept_lost_revocations.then(|| certifier.accept_lost_revocations(&mut admin, nodes));
            let epoch = match accepted.transpose()? {
                Some(epoch) if !retire_older => epoch,
                _ => certifier.rotate(&mut admin, retire_older, nodes)?,
            };
            out.result(&json!({"signer": epoch}), format!("The authority now signs with key {epoch}."))
        }
        Command::Resume { root_key, yes } => resume(&root_key, yes, context),
        Command::ResumeDeliveries { give_up, root_key, yes } => {
            resume_deliveries(&give_up, root_key, yes, context)
        }
        Command::ConfirmTime { root_key } => {
            let mut admin = admin_or_root(root_key, context)?;
            // A request that had to search for the leader carries a time that has grown old, and is refused.
            let mut confirm =
                || admin.ask::<()>(Request::ConfirmClocks { now: authority_time(jiff::Timestamp::now()) });
            confirm()
                .or_else(|error| if error.kind == ErrorKind::Refused { confirm() } else { Err(error) })?;
            out.result(&json!({"state": "confirmed"}), "The authority now goes by its nodes' wall clocks.")
        }
    }
}

fn admin_or_root(root_key: Option<PathBuf>, context: &Context) -> Result<Client> {
    let mut admin = context.admin()?;
    if let Some(path) = root_key {
        admin.act_as(&read_root(&path, &admin)?);
    }
    Ok(admin)
}

fn resume_deliveries(
    ids: &[RequestId],
    root_key: Option<PathBuf>,
    yes: bool,
    context: &Context,
) -> Result<()> {
    let (mut admin, out, mut given_up) =
        (admin_or_root(root_key, context)?, context.out, Vec::<HeldUp>::new());
    let mut left: Vec<HeldUp> = admin.ask(Request::ResumeDeliveries { agreed: Vec::new() })?;
    let is_meant = |it: &&HeldUp| if ids.is_empty() { it.closes_everything } else { ids.contains(&it.id) };
    let describe = |it: &HeldUp| format!("{:?} by {} ({})", it.what, shell_word(&it.operator), it.id);
    loop {
        let meant = Vec::from_iter(left.iter().filter(is_meant).cloned());
        if meant.is_empty() {
            break;
        }
        meant.iter().for_each(|it| out.note(format!("NOT done: {}", describe(it))));
        out.confirm("Deliver without that?", yes)?;
        left = admin.ask(Request::ResumeDeliveries { agreed: meant.iter().map(|it| it.id).collect() })?;
        given_up.retain(|earlier| meant.iter().all(|it| it.id != earlier.id));
        given_up.extend(meant);
    }
    for id in ids.iter().filter(|id| given_up.iter().all(|it| it.id != **id)) {
        out.note(format!("Nothing is held up under {id}."));
    }
    let mut text = match left.iter().any(|it| it.closes_everything) {
        true => "Deliveries are still closed.".to_owned(),
        false => "No restriction keeps deliveries closed.".to_owned(),
    };
    text.extend(
        left.iter().map(|it| format!("\nStill held up, until it is repeated or given up: {}", describe(it))),
    );
    out.result(&json!({"given_up": given_up, "held_up": left}), text)
}

fn resume(root_key: &RootKey, yes: bool, context: &Context) -> Result<()> {
    let (mut admin, out) = (context.admin()?, context.out);
    let root = read_root(&root_key.file, &admin)?;
    admin.act_as(&root);
    let mut certifier = Certifier::new(&root, root_key, out);
    let mut has_new_key = false;
    let without = loop {
        let stands: Resumption = admin.ask(Request::ResumeAuthority { agreed: None })?;
        if !stands.is_closed {
            await_deliveries(&mut admin, context)?;
            return out.result(
                &json!({"state": "open", "without": []}),
                "The authority is open, and waits for nobody.",
            );
        } else if stands.unheard.is_empty() && stands.unvouched.is_empty() && !stands.is_resumed {
            // A seized leader would ask for keys until their numbers are too high to be retired.
            ensure!(
                !has_new_key,
                unfinished("the authority has a new key and is still closed; run this again")
            );
            certifier.rotate(&mut admin, false, None)?;
            has_new_key = true;
            continue;
        }
        // Going on ends in a retirement, which needs leases.
        ensure!(
            admin.status()?.problems.iter().all(|it| it.code != "restored"),
            unfinished(
                "nothing was changed, since deliveries wait for you after a restore; repeat any revocation that was not \
                 committed, run `postern authority resume-deliveries --root-key FILE`, and then run this again"
            )
        );
        certifier.check_note()?;
        out.note(stakes(&stands));
        out.confirm("Go on?", yes)?;
        let stands: Resumption = admin.ask(Request::ResumeAuthority { agreed: Some(stands) })?;
        if stands.is_resumed && stands.unvouched.is_empty() {
            break stands.unheard;
        }
    };
    // A retirement cannot end without leases.
    let epoch = certifier
        .rotate(&mut admin, true, None)
        .or_else(|error| unobstructed_status(&mut admin).and(Err(error)))?;
    out.note("Make new invites in place of unused ones.");
    await_deliveries(&mut admin, context)?;
    let text = format!("The authority is open, and signs with key {epoch}.");
    out.result(&json!({"state": "open", "without": without, "signer": epoch}), text)
}

/// A log that has taken everything back may still give no lease.
fn await_deliveries(admin: &mut Client, context: &Context) -> Result<()> {
    let deadline = Instant::now() + context.timeout();
    while !delivers(&unobstructed_status(admin)?) {
        ensure!(
            Instant::now() < deadline,
            unfinished("deliveries have not started; `postern status` says why")
        );
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn delivers(status: &Status) -> bool {
    !matches!(status.diagnosis.delivering, Extent::No | Extent::Unknown)
}

/// Fails if deliveries wait for an operator.
fn unobstructed_status(admin: &mut Client) -> Result<Status> {
    const OBSTACLES: [&str; 5] =
        ["revocation_lost", "nodes_unproven", "restored", "restriction_held_up", "blackout"];
    let status = admin.status()?;
    let Some(problem) =
        status.problems.iter().find(|it| OBSTACLES.contains(&&it.code[..]) && !delivers(&status))
    else {
        return Ok(status);
    };
    let mend = problem.mend.as_ref().map(|mend| format!("\nNext step: {}", inert(mend))).unwrap_or_default();
    Err(unfinished(format!("deliveries have not started: {}{mend}", inert(&problem.message))))
}

fn stakes(stands: &Resumption) -> String {
    let unheard = format!("Not heard: {}.", stands.unheard.join(", "));
    if !stands.unvouched.is_empty() {
        let addresses = stands.unvouched.join(", ");
        return format!(
            "{unheard}\nToo few are left to vouch for a later placement. Its relays must be yours: {addresses}."
        );
    }
    let risk = match stands.partitions_at_risk {
        0 => "The others have every change that was confirmed.".to_owned(),
        partitions => format!(
            "Devices and grants that were added to {} since the backup MAY BE LOST, with their bundles.",
            human::count(partitions, "partition")
        ),
    };
    format!("{unheard}\n{risk} All earlier signing keys are retired, which voids unused invites.")
}

/// The list is saved even without an answer.
const SIGNER_QUESTION_TIME: std::time::Duration = std::time::Duration::from_secs(5);

fn save_members(members: &[Member], context: &Context) -> Result<()> {
    let mut profile = context.admin()?.profile().clone();
    let contact = |node: &Member| Contact { address: node.address.clone(), key: node.key };
    let earlier_signer = profile.replaced_by_signer;
    // Every node in the file counts towards the majority that must confirm a leader.
    profile.set_authorities(members.iter().filter(|node| node.voter).map(contact).collect());
    if !profile.replaced.is_empty() {
        let mut admin = postern_operator::Client::new(profile.clone());
        admin.set_timeout(SIGNER_QUESTION_TIME);
        // Until the relays are heard, a restored log may lack the card with which a replaced node would come back.
        let status = admin.ask::<OperatorInfo>(Request::WhoAmI).and_then(|_| admin.status()).ok();
        let whole = status.filter(|status| status.problems.iter().all(|it| it.code != "restoring"));
        profile.replaced_by_signer = whole.map(|status| status.signer.max(earlier_signer.unwrap_or(0)));
    }
    Ok(postern_net::rewrite_secret(context.admin_file()?, profile.to_text().as_bytes())?)
}

fn members(request: NodeRequest, save: bool, context: &Context) -> Result<()> {
    let mut admin = context.admin()?;
    let members: Vec<Member> = admin.ask(Request::Node(request))?;
    if !admin.is_leader_confirmed() {
        context.out.note(
            "Most of the nodes in your admin.toml do not confirm this list, and a replaced node could have made it up. \
             Compare the keys with those that `postern authority replace` printed.",
        );
    }
    if save {
        save_members(&members, context)?;
    }
    context.out.list(&members, ["zone", "address", "role", "entries behind", "key"], |node| {
        let role = match (node.leader, node.voter) {
            (true, _) => "leader",
            (_, true) => "voter",
            _ => "learner",
        };
        [
            node.zone.clone(),
            node.address.clone(),
            role.into(),
            human::or_dash(node.behind),
            node.key.to_string(),
        ]
    })
}
