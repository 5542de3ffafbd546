//! The note of which signing keys are retired. It is kept apart from the log, since an old backup or an empty
//! log holds a retired key, and would believe whoever else has it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use postern_authority::Authority;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::error::Error;
use crate::folder::{read_toml, write_toml};
use crate::node::Node;

const FILE: &str = "retired.toml";
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Note {
    oldest_signer: u32,
}

fn read(dir: &Path) -> Result<u32, Error> {
    let path = dir.join(FILE);
    if path.exists() { Ok(read_toml::<Note>(&path)?.oldest_signer) } else { Ok(1) }
}

pub(crate) fn recall(dir: &Path, logic: &mut Authority) -> Result<(), Error> {
    read(dir).map(|oldest_signer| logic.note_retirement(oldest_signer))
}

pub(crate) async fn take_notes(node: Arc<Node>) -> Result<(), Error> {
    let mut noted = read(&node.dir)?;
    loop {
        let oldest_signer = node.host.ask(|host| host.logic.oldest_signer()).await?;
        if oldest_signer > noted {
            node.host.run(move |host| host.logic.note_retirement(oldest_signer));
            let heading = "Signing keys with a lower epoch are retired. Do not remove.";
            block_in_place(|| write_toml(&node.dir.join(FILE), heading, &Note { oldest_signer }))?;
            noted = oldest_signer;
        }
        sleep(CHECK_INTERVAL).await;
    }
}
