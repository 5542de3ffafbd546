//! What a node notes apart from its log, so that an old backup or an empty log believes no stranger: which signing
//! keys are retired, and who the relays are. Its floor is noted in `data`, where an operator can wipe it and no leader can.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use postern_authority::Authority;
use postern_wire::{Floor, Message, pb};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::error::Error;
use crate::folder::{read_toml, write_toml};
use crate::keeping;
use crate::node::Node;

const RETIRED: &str = "retired.toml";
const RELAYS: &str = "relays.toml";
const FLOOR: &str = "committed.toml";
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Retired {
    oldest_signer: u32,
}

#[derive(Serialize, Deserialize)]
struct Relays {
    /// Signed, and encoded.
    #[serde(with = "hex")]
    placement: Vec<u8>,
}

fn oldest_signer(dir: &Path) -> Result<u32, Error> {
    let path = dir.join(RETIRED);
    if path.exists() { Ok(read_toml::<Retired>(&path)?.oldest_signer) } else { Ok(1) }
}

pub(crate) fn placement(dir: &Path) -> Result<Option<pb::Signed>, Error> {
    let path = dir.join(RELAYS);
    if !path.exists() {
        return Ok(None);
    }
    let Relays { placement } = read_toml(&path)?;
    pb::Signed::decode(&placement[..]).map(Some).map_err(|error| Error::bad_file(&path, error))
}

pub(crate) fn recall(dir: &Path, data: &Path, logic: &mut Authority) -> Result<(), Error> {
    match Some(data.join(FLOOR)).filter(|path| path.exists()).map(|path| read_toml(&path)) {
        Some(Ok(floor)) => logic.note_floor(floor),
        Some(Err(error)) => tracing::error!(%error, "damaged; making it anew from the log"),
        None => {}
    }
    logic.note_retirement(oldest_signer(dir)?);
    placement(dir)?.into_iter().for_each(|signed| logic.note_placement(signed));
    Ok(())
}

/// Returns false if the disk is full. To exit would leave the note just as old, and stop deliveries too.
fn write_if_room(path: &Path, heading: &str, note: &impl Serialize) -> Result<bool, Error> {
    match block_in_place(|| write_toml(path, heading, note)) {
        Err(error) if error.is_for_lack_of_room() => Ok(false),
        written => written.map(|()| true),
    }
}

pub(crate) async fn keep_up(node: Arc<Node>) -> Result<(), Error> {
    let mut noted = oldest_signer(&node.dir)?;
    let (mut unnoted, mut noted_floor) = (None, Floor::default());
    loop {
        let (oldest_signer, placement) =
            node.host.ask(|host| (host.logic.oldest_signer(), host.logic.take_placement_to_note())).await?;
        if oldest_signer > noted {
            node.host.run(move |host| host.logic.note_retirement(oldest_signer));
            let heading = "Signing keys with a lower epoch are retired. Do not remove.";
            if write_if_room(&node.dir.join(RETIRED), heading, &Retired { oldest_signer })? {
                noted = oldest_signer;
            }
        }
        if let Some(signed) = placement.or(unnoted.take()) {
            let (heading, note) =
                ("The relays, for a restore. Do not remove.", Relays { placement: signed.encode_to_vec() });
            unnoted = (!write_if_room(&node.dir.join(RELAYS), heading, &note)?).then_some(signed);
        }
        let floor = node.host.ask(|host| host.logic.floor()).await?;
        // Whatever is wrong with `data`, the log's writer finds and reports it too.
        let heading = "The node backs no lease without these revocations. Do not remove.";
        if floor != noted_floor
            && floor.revocation > 0
            && block_in_place(|| write_toml(&node.data.join(FLOOR), heading, &floor)).is_ok()
        {
            noted_floor = floor;
        }
        let _ = keeping::save(&node).await;
        sleep(CHECK_INTERVAL).await;
    }
}
