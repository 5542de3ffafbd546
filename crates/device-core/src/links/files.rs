//! One link's share in sending and receiving files. They go after all else that the link has to send.

use postern_wire::BootTime;
use postern_wire::pb::to_device::Kind as Frame;

use crate::Result;
use crate::inbox::Fetcher;
use crate::outbox::Outbox;
use crate::outbox::files::{Inquirer, Orphans, Uploader};
use crate::parts::Parts;
use crate::scheduler::{Demand, Source};
use crate::timing::earliest;
use crate::uplink::Uplink;

#[derive(Default)]
pub(super) struct FileTraffic {
    pub uploader: Uploader,
    inquirer: Inquirer,
    pub orphans: Orphans,
    pub fetcher: Fetcher,
}

impl FileTraffic {
    /// Returns when to be called again.
    pub(super) fn send(&mut self, parts: &mut Parts, uplink: &mut Uplink) -> Result<Option<BootTime>> {
        let retry_at = self.uploader.pump(&mut parts.sender(), uplink)?;
        // A piece needs a question first, so requests for receipts would take each of its turns.
        let has_lead = uplink.scheduler.leads(Source::Files)
            && self.uploader.demand(parts.tx.now, &parts.outbox.files).has_work;
        let retry_at = earliest(retry_at, self.orphans.pump(&mut parts.sender(), uplink)?);
        let retry_at = earliest(retry_at, self.orphans.search(&mut parts.sender(), uplink)?);
        Ok(earliest(retry_at, self.inquirer.pump(&mut parts.sender(), uplink, !has_lead)))
    }

    pub(super) fn demand(&self, now: BootTime, Outbox { files, .. }: &Outbox) -> Demand {
        let all =
            [self.uploader.demand(now, files), self.inquirer.demand(now, files), self.orphans.demand(files)];
        Demand {
            has_work: all.iter().any(|it| it.has_work),
            awaited_bytes: all.iter().map(|it| it.awaited_bytes).sum(),
        }
    }

    /// Whether a short connection has nothing more to send or to ask.
    pub(super) fn has_sent(&self, Outbox { files, .. }: &Outbox) -> bool {
        self.uploader.is_done(files) && self.inquirer.is_done(files) && self.orphans.is_done(files)
    }

    /// Takes what concerns files from a frame, which may concern bundles too. Returns false if the link is of no use.
    pub(super) fn take_frame(
        &mut self,
        parts: &mut Parts,
        uplink: &mut Uplink,
        frame: &Frame,
    ) -> Result<bool> {
        match frame {
            Frame::Answers(answers) => {
                Orphans::take_awaited(&mut parts.sender(), &answers.awaited);
                self.uploader.take_blocks(&mut parts.sender(), &answers.blocked)?;
                self.uploader.take_answers(&mut parts.sender(), &mut uplink.scheduler, answers)
            }
            Frame::Receipts(receipts) => Inquirer::take_receipts(&mut parts.sender(), &receipts.receipts)?,
            Frame::CancelAnswer(answer) => {
                Orphans::take_fate(&mut parts.sender(), answer)?;
                Inquirer::take_fate(&mut parts.sender(), answer)?
            }
            Frame::Watched(answer) => {
                self.orphans.take_watched(&mut parts.sender(), answer);
                self.inquirer.take_watched(&mut parts.sender(), answer)?
            }
            Frame::GiveUps(answer) => {
                self.fetcher.slips.take_answer(&mut parts.tx, &parts.directory, &mut parts.inbox, answer)?
            }
            Frame::Resubmit(_) => {
                self.uploader.start_over();
                self.inquirer.start_over();
            }
            Frame::Verdict(verdict) => self.fetcher.take_verdict(parts.tx.now, verdict),
            Frame::Fetched(answer) => self.fetcher.take_answer(&mut parts.tx, &mut parts.inbox, answer)?,
            Frame::Download(download) => {
                return self.fetcher.take_download(
                    &mut parts.tx,
                    &parts.directory,
                    &mut parts.inbox,
                    download,
                );
            }
            _ => {}
        }
        Ok(true)
    }
}
